# A steady baseline at 60,000 writes/s

## Problem

Without any change, checkpoints raised write p99 to 100-300 ms, and a failed run did not say when or where it broke.
The target is 30 ms with checkpoints included. **It is not met:** see the last table of "Checkpoints".

**Setup.** 12 shard hosts and 4 load hosts of 8 virtual cores, PostgreSQL 15, 200 partitions, a tunneled network.
Steal time moved between 0 and 4 cores per host within minutes. It changed p50 from 8 to 25 ms at one commit, and two
stolen cores on the busiest primary overloaded it. **Each row is one run**, so only events that a log explains count.

## The measurement

The load generator's parallel collector paused for about 100 ms every 14 s. `bench` now uses ZGC; the p99 of its send
delay was 2.6 ms over 213 s. Histograms are aligned with the wall clock, and the change is submitted at a whole second,
so the hosts' seconds coincide. A write counts for the shard that owns its partition when it ends. Histograms by partition
would need no catalog polling, but by estimate gigabytes in the reference run.

## Checkpoints

The latency by second showed two spikes per checkpoint; we had assumed one.

1. **At its start,** the first insert into each index page logs the page's image.
2. **At its end,** the fsync wrote 1 GB in one second. PostgreSQL extends a relation with zeroed pages, and no
   `*_flush_after` setting covers those. These kernels keep dirty pages for 600 s; the usual 30 s would leave a third.

| | Before (`b136467`, 20,000 rows a partition) | After (`90651c37`, 300,000 rows) | Cause |
|---|--:|--:|---|
| `max_wal_size` of the busy server | 3,258 MiB | 6,653-7,485 MiB | `WalBudget` |
| WAL between checkpoints, as a share of it | 0.53 | 0.8 | `checkpoint_completion_target` 0.25 |
| Time between checkpoints | 103 s | 399 s | Both |
| Most disk writes in one second | 957 MB | 302 MB | `ExtensionFlusher` |
| Longest fsync of one file (before: another run, with 300,000 rows) | 279 ms | 7 ms | The same |
| Mean disk writes | 39 MB/s | 52 MB/s | Probably the same: zeroed pages now all reach the disk |

After a move, the target had 6,362 MiB within 4 s.

| Control run | Stolen cores: primary, standbys | p50 | p99 | Slow writes at each checkpoint's start |
|---|---|--:|--:|---|
| Before, 213 s | 0.0; 0.7, 0.3 | 9 | 57 | 28,000 and 88,000 over 36 ms; 37,000 more at an fsync |
| Before, 300,000 rows, 175 s | 0.8; 0.6, 0.3 | 34 | 1,065 | 49,000 over 168 ms; the rest was overload at 1-2.5 stolen cores |
| After, 623 s | 0.5; 1.3, 2.1 | 15 | 210 | 295,000 and 140,000 over 113 ms |

**The first spike remains.** It lasted 4 to 7 s with 15 to 35 million rows in the partition, which is 1.2% of that run's writes.
Its size is that of the partition's index, sent to two standbys; we infer that the network limits it. A disk with more than
24 GB free allows more WAL between checkpoints.

Rejected without a trial:

- **Shares by WAL rate.** A neighbour's copy would take the space from the shard whose clients suffer from a checkpoint.
  Shares follow the client write rate, which a busy primary sends to its standbys' nodes.
- **fsync from the agent.** It would consume an I/O error that PostgreSQL's checkpoint must see. `sync_file_range` without a wait does not.
- **Flushing to the end of a file.** A bulk load's pages would be written twice, so the flush lags by about 1.6 s.

The price: a busy server that restarts replays up to 2.4 times as much WAL.

## The pause

Four changes came from reading the code and the servers' logs. None was measured by itself.

- Each write that waited for a schema version had its own thread on one monitor. Now one thread waits per version.
- Delayed reads each opened a TLS link and a backend; we counted 144 backends after a cold start. Pools now open two at a time.
- An update that timed out on a lock without a row context, such as a relation's extension, went to a session. Later batches
  then waited for its row, and inserts got separate batches for a minute: 1,800 commits/s. It is now repeated once.
- During a handoff, refused writes polled with a backoff of up to 50 ms. They now wait at the gate.

In the seconds of a control change, the longest write was 363, 348 and 158 ms before, and 214, 230 and 371 ms after; the
last was in a second before the cutover. **That difference is within the noise.**

## A cold shard

With `--midnight`, 54,000 writes/s passed to a shard that had a few hundred. p99 was 115-176 ms for three seconds, at a p50 of 9 ms.
A handoff is harder, because its backlog arrives at once. A target therefore opens 24 connections and runs 50,000 batched
writes on a temporary table while it builds.

| Handoff | Longest write | Seconds until p50 recovered |
|---|--:|--:|
| `182ac8a`, one index, no warm-up | 2.7 s | 7 |
| `4652b52b`, change A; the gate was closed for 337 ms, and one load host lost 4 cores | 1.6 s | 5 |
| Change B at full size; the gate was closed for 213 ms | 0.5 s | 2 |

The hosts, the replay and the pause differ too, so this does not isolate the warm-up. In the last run the optimizing compiler
still took 0.6 cores in the 2 s after the swap, and PostgreSQL 3.7.

## The write path

Backend time on the busiest primary, from a 10% sample of its statements over 2 s:

| Statements | Cores |
|---|--:|
| Merged inserts, Bind included | 0.95 |
| Updates | 0.28 |
| Upserts | 0.19 |
| Point reads | 0.17 |
| Shard 0's session reset and read-only setting | 0.14 |
| BEGIN and SET CONSTRAINTS | 0.03 |

None of these savings was built. Omitting the reset helps only shard 0, which a move relieves anyway. The others are
each under 0.2 cores, which this cluster's noise would hide. [event-loop.md](event-loop.md) says why COMMIT is not pipelined.
