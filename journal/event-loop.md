# An event loop, batches scheduled by row, and the heaps

## Problem

[write-path-speed.md](write-path-speed.md) ended at 60,000 writes/s with 20 cores, a p99 of 24 ms and a
cold cluster that fell seconds behind, and blamed thread wake-ups. Each of the three row queues also
waited a full standby round trip per batch.

Unless stated, runs had 3 shards of 3 replicas, 2 gateways and 1,000 connections on one otherwise idle
32-vCPU AMD EPYC virtual machine, with TLS and fsync. **Each variant ran once**, so differences under
about 20% are not established. One run that lost 6 cores to steal time fell 10 s behind.

## The scheduler (0f4f195)

With the JDK's scheduler a request costs a failed read, an `epoll_ctl`, a hand-off from the poller to a
carrier, and two reads for one TLS record. Two designs remove that:

- A callback fast path for Bind, Execute and Sync would duplicate the protocol's state machine, and help
  neither the agent nor the load generator. It was not built.
- A scheduler whose carrier polls the sockets and runs the virtual threads itself leaves all code
  blocking, pgjdbc included. Java 25 offers it only through a package-private constructor, so there is a
  fallback. Virtual threads are not preempted, so a watchdog adds a carrier after 1 ms without a drain.

Per write at 15,000/s, on a machine with a load average of 80, together with the new queue:

| | Gateways | Agents | Clients |
|---|---|---|---|
| Context switches | 0.86 → 0.23 | 0.72 → 0.38 | 1.28 → 0.13 |
| CPU, µs | 96 → 80 | 84 → 75 | 96 → 69 |

**The guess was a threefold gain, and it was wrong.** In 10 s runs at 60,000/s the cores did not change
(gateways 3.7 → 3.6, busiest agent 1.1 → 1.1), although p50 went from 162 to 14 ms, with less steal time.
Those runs were mostly JIT warm-up. In a warm gateway, the one `write` per reply is 22% of the CPU, AES-GCM
9%, routing 4%, and no Java method has over 2% by itself.

## The queue

One queue now tracks the row hashes of running batches, and a write waits only for the batch that has its
row. An early local commit was rejected without a trial: sessions would read unreplicated rows.

| Variant (10 s runs) | p50 / p99 at 3,000/s | Disk flushes/s at 3,000/s and 60,000/s |
|---|---|---|
| Three row queues and an append queue | 3.1 / 5.4 ms | 2,640 and 3,660 |
| One queue, a batch every 1.5 ms | 3.4 / 6.1 | 2,550 and 4,260 |
| Inserts and row writes in separate batches (`x.split` in 0f4f195) | 4.0 / 7.4 | 3,530 and 4,640 |
| One queue, 0.7 ms | 2.7 / 5.3 | 4,090 and 5,210 |

On loopback the queue gains nothing; its purpose is a 3 ms round trip, which these runs do not have. The
interval is 1 ms. Shared batches let an insert wait 20 ms behind a locked row, so inserts get their own
queue for a minute after such a timeout. A backlog is divided among the free connections (ffef2ad); that
was not timed by itself.

## The heaps (fac79ed, 23c7465)

21% of the load generator's CPU was `clear_page_erms`: ZGC kept growing into untouched pages. Gateways
resized their heaps. Both got fixed sizes, and the load generator now connects before its schedule
starts; its 1,000 handshakes used to count as write latency. 32 s at 60,000/s from a cold cluster:

| Variant, each added to the one above | p50 / p99 | Cores: clients, gateways |
|---|---|---|
| Fixed heaps; a carrier per 24 queued tasks; 1.5 ms | 11.7 / 22.3 ms | 3.7, 3.4 |
| Parallel collector in the load generator | 10.2 / 21.0 | 3.0, 3.2 |
| A carrier per 8 tasks | 9.7 / 20.6 | 3.5, 3.9 |
| Batches every 0.9 ms, link flushes every 0.2 instead of 0.35 ms | 8.8 / 18.1 | 3.5, 4.0 |
| A carrier per 3 tasks, 0.35 ms, default C2 thresholds and huge pages in agents | 10.4 / 23.8 | 3.9, 4.3 |
| The same with 8 tasks, and ZGC in the load generator | 14.1 / 26.6 | 6.1, 4.0 |

12 tasks and 0.25 ms ship. Part of the gain is therefore the benchmark's, not the product's.

## The stall at a swap

Timestamps of one swap at 3,000/s on a busy machine: gate closed 8 ms, publishing the state and refusing
11, `GetSummary` 10, `GetCatalog` 12, planning 5, and 20 until the backlog had been prepared again and
committed. Every refused client also asked for its own linearizable refresh. A gate closes only for a
committed change, so it now refuses batched writes at once, and all clients of a gateway share one
`GetCatalog` that overlaps the swap. Giving gateways the catalog even earlier would lengthen the stall:
a write of the new version waits until its shard has swapped.

## Result

620a5df against 1f30139, which also has unrelated changes; alternately, 26 s at 60,000/s, new clusters:

| | p50, ms | p99, ms | Cores | Of which clients | Context switches/ms |
|---|---|---|---|---|---|
| Before | 901, 10.8, 508 | 1,475, 41, 1,147 | 20.6-22.3 | 6.2-7.1 | 209-281 |
| After | 7.1, 8.1, 7.3 | 18, 74, 76 | 15.2-16.2 | 2.8-3.1 | 162-172 |

Gateways went from 4.8 to 3.4 cores, but the busiest primary with its agent only from 3.8 to 3.4. The
cause of the two p99 values near 75 ms is unknown; the six variants above had none over 27 ms. p99 after
a swap at 30,000/s went from 139 to 27 ms, in one run each. The targets of 10 ms at p99 and 100 ms for
the longest write are still missed. 100-row inserts (255,000 rows/s before) were not measured again.

## The scheduler by itself

CPU time per write in µs, at 60,000 writes/s on a shared 32-core machine; three alternating runs on new clusters:

| Scheduler | Busiest agent | Gateways |
|---|---|---|
| `EventLoop` | 16, 16, 15 | 66, 67, 58 |
| The JDK's, with our poller | 26, 23, 26 | 89, 84, 85 |

It stays. The JDK's scheduler with plain sockets was not measured.

## Not built

- COMMIT in the batch's round trip: the agent must first see each merged row count and result size, and
  a terminated backend would mean 40003 instead of a retry.
- Point reads on the write link. They are 2% of the requests and a third of the busiest agent's CPU, but
  in a batch they would wait for a commit. Shard 0's session reset is a quarter of that cost.
- Array parameters and plans for one partition. The backends' profile is flat, with 39% in the kernel.

## A deadlock of the JVM's unblocker thread

In one run of `CrossShardCommitTest`, a node stopped answering on its data links after a failover, for nine minutes and with
little CPU use. No thread dump was taken. Reading the scheduler then showed a deadlock. `Selector.wakeup` takes a monitor, and
both virtual threads and the JVM's one thread that resumes them from monitors called it. If that thread queues behind a virtual
thread, neither continues, and no virtual thread that blocks on any monitor runs again.

Eight random stress runs did not produce it. Holding the monitor by reflection did in four of four runs, and in none of four once
only one caller at a time enters. **That this caused the observed stall, or the [earlier one](overloaded-source.md), is an inference.**
