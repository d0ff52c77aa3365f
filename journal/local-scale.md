# 120 shards on one machine

**Problem.** `FailuresAtScaleTest` once waited in vain for a change to reach its decision, and its group had grown from 296 to about 500 s. We suspected that
the [starvation guard's](bulk-isolation.md#design) lower threshold starved the builds. **That guess was wrong:** a change reached its vote in 7 to 11 s, against a timeout of 180 s.

## The control nodes starved

Linux divides the processors among sessions, and each PostgreSQL backend is one. While every shard builds, a metadata replica that needs half a core gets the share of one
backend. In one run the lease holder did not answer a probe for 1.5 s without any fault. At 2 s another coordinator takes over, and that aborts the test's change.
We infer that this happened in the failed run, whose node logs were lost; the failure itself did not repeat.

`caef9657` had fixed this with a higher weight, and [a longer takeover timeout](lease-under-overload.md) replaced that, but it does not cover a sudden first stall.
`7a3d3a66` restores the weight for every node but the shard nodes, if those outnumber the processors. It requires `CAP_SYS_NICE` and autogroups.
It now also requires over 30 shard nodes: the other nodes would outweigh fewer. That is a precaution: on two busy cores, a demo of 6 shards started in 115 s with the weight and in 112 s without.

| One run each, beside other work | Before | After |
|---|--:|--:|
| Logged metadata timeouts while the changes built | About 640 | 0 |
| The class, s | 488 | 610, at a load average of 300 |

The elapsed times are not comparable. In the second run the metadata still timed out while 114 nodes restarted, and the lease changed hands once.
The first run's time went to the start (120 s), the checks of one shard after another (about 110, now parallel), the kill and restart (75), the five changes (90) and the deletion (30).
While the machine is saturated, the agents' host monitors use 0.7 to 1.7 cores together.

## The demo

One run at `7a3d3a66` on a quiet 32-core machine took 218 s without the build, and had no violation. **The targets of 120 s and a p99 of 100 ms are missed.**

| Phase | Seconds | Limited by |
|---|--:|---|
| The JVMs start | 30 | Processors |
| 120 `initdb` and 240 clones | 76 | Processors, and a fifth of the time the disk |
| Loading and warm-up | 25 | |
| The change | 51 | Its rate limit, after 12 s of saturation |
| The checks | 14 | |
| Deleting 360 servers | 21 | The disk |

Write p99 was 1.85 s during the change, and the longest write took 3.0 s. Nearly all slow writes came in the first 12 s and in the last 5. Then 120 cold agents validate, begin
or commit at once, and the agent of today's partition gets no more processor time than each of the others. The machine's queue admits only copies and index builds.

An agent used about 12 CPU-seconds until it served, in a profile of 18 on a loaded machine: 4.4 until it listened, and 4.9 while it waited for the metadata.
The profile is otherwise flat. Untried: the tests' class archive, which saves a quarter of a start but needs a training run; fewer retries during that wait; and admitting Begin through the queue.
