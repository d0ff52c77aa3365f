# Runs on 120 separate shard machines

## Problem

On one 32-core machine a change of 2,000 empty partitions took 8 to 9 s against a target of 3 s, and an
idle cluster used 7 cores. With 120 shards doing the same catalog work at the same instant, that measures
the machine, not the protocol. The figures in `docs/benchmarks.md` therefore come from separate machines.
This entry has the runs that led to them.

## Sizing

A rehearsal with three 8-core shard machines at 30,000 writes/s left the busy primary 22% idle, with
almost one core spent on the network tunnel. So only shard 0's three hosts got 8 cores, and the other 117
got 2. That required today's partition to land on shard 0: the loader used to create partitions from 24
connections, in no fixed order, and now sends one script.

## Runs

All with change B and the adaptive throttle. Every run committed with no violation.

| Commit | Partitions | Writes/s | p99 before | p99 during | Finding |
|---|--:|--:|--:|--:|---|
| `28b2952` | 2,000 | 30,000 | 424 ms | 36 s | Fell behind once the copy began |
| `28b2952` | 120 | 20,000 | 184 ms | 410 ms | Sampled wait events, below |
| `e5ae12c` | 2,000 | 30,000 | 5.4 s | 15 s | Still draining its start-up backlog at the submit; 3,759 writes got 40003 |
| `e5ae12c` | 2,000 | 15,000 | 59 ms | 146 ms | Held |

- The guess for the first overload was the capture trigger. Sampling `pg_stat_activity` showed something
  else: the workload's own cross-shard read used more PostgreSQL CPU than all inserts together. Its range
  on the first key column scanned today's whole index, which grows during the run. It is now an IN list.
  Benchmarks at `baseline` have the slower read.
- The largest wait was the synchronous standby (about half of all samples), then WAL writes.
- In the third run Prepare found no 40 ms gap on the saturated primary, and its last attempt terminated
  ordinary write batches. No write was lost, but their clients could not know the outcome.
- An agent with a 768 MB G1 heap reached 654 MB of RSS. With the 384 MB serial heap of local clusters its
  peak was 324 MB at the same offered load.
- 60,000 writes/s was not attempted on these machines, since 30,000 did not hold.

## A partition larger than memory

Each of three 4-core machines ran its node in a control group of 1.25 GiB, page cache included. The first
attempt never reached the change. An unthrottled `VACUUM FREEZE` after the load stalled commits for 3 s,
which is the failover threshold. The promoted standby then waited 57 s for the other standby, which was
2.5 GiB of WAL behind, before it could confirm a write. Nothing was lost, but a failover is only as fast as
the *second* standby, and the throttle watches only the first. The change itself, on the recovered
cluster, had no such stall.

## After the event loop and the new throttle

The [figures below](#figures-at-6ef546c) came from these steps.

- **The client's tunnel was the first limit.** Its one thread saturated at about 85,000 received segments
  per second. One of three gateways moved onto the client's host, which takes a third of the traffic off it.
- **A contended host ruined one run.** With 17 to 39% steal time on the client's machine, 40,000 writes/s
  were 38 s behind before the change began. It committed in 13 s with no violation. We then chose the
  client's host by a short CPU test.
- **A rehearsal on three shards never finished** at 60,000 writes/s: see
  [throttle-controller.md](throttle-controller.md).
- **The vote took 12.8 s** in the longer run at 60,000 writes/s, against a timeout of 30 s. Prepare allowed
  30 catch-up rounds however slow they were. It now allows 3 s; that was not run at this load again.
- During catch-up at that rate, the busiest primary had on average 2.6 client backends waiting for a
  standby, 2.8 on a processor and 3.3 replaying. Before the change it had 1.8 and 1.0. Inserts took about
  2.5 times as much processor time once their partition was captured.
- 255,000 rows/s in 100-row inserts, which one 32-core machine had held, fell 4.7 s behind here.

Not tried: a statement-level trigger that logs a whole merged insert at once.

## Figures at `6ef546c`

Change B on 2,000 partitions of only 5,000 rows, with two coordinator kills and one client host; one run each.

| Writes/s | Time | Write p99 before | During | Longest write |
|--:|--:|--:|--:|--:|
| 25,000 | 15 s | 25 ms | 73 ms | 270 ms |
| 40,000 | 57 s | 37 ms | 893 ms | 971 ms |
| 60,000 | 49 s | 5.5 s | 11 s | 12 s |

The busiest agent peaked at 474 MiB resident, and one gateway at 731 MiB.

## The published runs before parallel moves

### The rehearsal, with moves

The busiest triple, one quiet triple and four load hosts had 8 virtual cores each, and six shard hosts had 3. Their network
was tunneled, with a round trip of 2 ms, and their speed varied. Idle processors polled for 2 ms before halting
([reason](idle-polling.md)). These are all runs of commit `7e016a1`, in order, with `--cooldown 120`; after the first
and the second, the primary's host that broke it was replaced. Every change committed through both kills, with no violation.

| Change | Time, s | Write p99 before, ms | During | After | Longest write, ms | Result |
|---|--:|--:|--:|--:|--:|---|
| B | 148 | 901 | 639 | 51 | 1,507 | From the warm-up on, the source's host lost up to 4.6 cores to steal time. Gateways refused 1,839 operations. |
| A | 104 | 34 | 61 | 930 | 1,155 | The target's host lost up to 4 cores in seconds 111 to 123. |
| B | 154 | 30 | 305 | 106 | 795 | The source's disk writes doubled in seconds 101 to 115, and a burst of WAL on the target made the handoff of second 147 time out. Both were probably checkpoints. |
| A | 94 | 30 | 53 | 57 | 397 | **Valid** |
| Control | 3 | 76 | 114 | 32 | 778 | Overall p99 38 ms |

A successful handoff closes the source's gate for 150 to 200 ms unless its host is losing cores, and the target then needs
up to 1.5 s for the backlog.

**Known fault.** In one run at `be60129`, an overloaded primary stopped serving its clients. The cause is unknown
([journal](overloaded-source.md)). A primary whose batched writes make no progress [resigns](../docs/replication.md).

### 120 shards, without moves

Of the 120 shard machines, the busiest triple and three others had 8 cores,
14 had 4 or 6, and 100 had 2; each had 24 GB of free disk. There were five metadata hosts and four 8-core load hosts.
All were virtual machines on a tunneled network with a round trip of 2 ms, and their speed varied. Each row is one run, with
`--cooldown 30`. No run lost a write, and the send delay's p99 was under 5 ms.

| Change | Writes/s | Outcome | Time | Write p99 before | During | Longest write | WAL, disk bytes per row |
|---|--:|---|--:|--:|--:|--:|--:|
| A | 60,000 | Committed | 48 s | 51 ms | 627 ms | 881 ms | 13, 222 |
| B | 60,000 | Aborted: the busiest triple's disk was full | 302 s | 53 ms | 5.1 s | 6.5 s | 213, 2,264 |

The first row is from commit `7ad46e0` and the second from `eec7a93`. Both builds also logged latencies
and built the busiest partition first, which affects only change B. The limit is the busiest primary's
processors: clients and the network use five to six of its eight cores before the change.
