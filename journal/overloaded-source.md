# Three rehearsals that were not valid, and a primary that stopped serving

The busiest triple, the target triple and six load hosts had 8 virtual cores, and six other shard hosts had 4.
Each section is one run with 200 partitions, 60,000 writes/s and two kills.

## Change B at `7a9dc8f`: committed in 117 s, no violation

Write p99 was 80 ms before and 261 ms during the change; the longest write took 504 ms. Slow means over 160 ms.

| Seconds | Slow writes | Observation |
|---|--:|---|
| -9, -6, 0 | 5,700 | One load host's CPU use rose. No gateway had a long collection. |
| 4-6 | 89,700 | BEGIN took 1.5 s on the source. It then created 17 partitions' triggers within 0.75 s, each blocking writers for 10-27 ms. Its host lost 2 cores to steal time. |
| 13-14 | 37,200 | The source's host lost 1.9-2.5 cores. |
| 116-119 | 108,800 | The handoff: drained after 129 ms, voted after 168, target swapped after about 220. The target then used 6.7 cores, against 4.8 later. |

I had taken the handoff for the only obstacle, but the start of the change costs nearly as much. Since `be60129` the source
waits ten times a capture's duration, at most 400 ms, before the next. **That gain is unmeasured:** both later runs ended without a report.

From the catch-up until the handoff, the source used 5.2-5.9 cores instead of 4.0, and p50 rose from 14 to mostly 20-40 ms. That
continued after the verification, so the replay or the triggers cause it. Candidates, none tried: the trigger condition's
lock on the watermark's sequence, the scan of `pg_locks` in each round, and the log's rotation.

## Change B at `be60129`: the source stopped serving

The source's host lost 2-4 cores to steal time for 20 s during the copy. Then:

| Time | Observation |
|---|---|
| 0 s | Client writes ceased: no disk writes and no busy client backend. The agent logged nothing, and its heap was 38 MB after a collection. |
| 12 s | The agent began to use a whole core and to allocate about 450 MB/s, which lasted almost 3 minutes. |
| 79 s | It still applied PREPARE. Its first handoff timed out before closing the gate, and the second never returned. |
| 199 s | The gateways closed their links, after 20 s without a heartbeat reply. |
| 345 s | The run was stopped, with no failover. The clients' record was not checked. |

No thread dump was taken. The control path kept running, which suggests a deadlock or livelock in the data path, perhaps with the
`TableGate` monitor held; that is a guess. Independently of the cause, two rules are missing: a primary whose data path makes no
progress must be replaced, and the whole handoff needs a deadline. To reproduce it, try a CPU quota on the busiest agent under this load.

The first rule now exists (`StallDetector`); the second does not. Fourteen high-priority busy loops for 25 s on that host did
not reproduce the fault, and it has not recurred. One untested suspect is JDK-8373120, a virtual thread that stays blocked after a timed `Object.wait`.

## Change A at `be60129`: committed after several votes

The source's host lost 2-4 cores throughout and was overloaded before the change. The first drain exceeded its deadline. Later
votes waited for shard 1, where client transactions held the table; they were probably cross-shard reads that waited for
shard 0. The run was stopped during its final check.
