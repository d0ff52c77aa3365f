# One planner for local and remote builds

## Problem

A local copy and a move each had their own phase loop, checkpoint record and COPY stream. Neither loop was in `core`, so the
simulator ran neither. They had diverged: a move's stream committed after 60 s and a local one never did, so a crash discarded a local
partition's whole stream. Only the local one noticed that its COPY had failed before the last chunk.

## Design

- `BuildPlanner` maps a checkpoint and an observation to one of eight operations. The observation is what a restart loses: the source's
  incarnation, the previous operation, and a rejection.
- `PartitionBuild` runs them. `LocalBuild` and `IncomingBuild` implement the operations; a new kind of build is a third subclass.
- `BuildCheckpoint` has the three columns that a move already stored. A move needed no migration, and a copy gained two columns (format 4).
- `CopyStream` serves both. The first stream ends after 60 s. A local build continues in chunks, and a move in streams of 10 s, which were 60 s:
  crashes at intervals under a minute could prevent any progress.
- Stale rows are removed at the start of the phase INDEXING, as moves did. A correction with a preserved key therefore needs no rewind.

## The source grew

We expected to remove 1,500 lines. Commit `85ea1080` added 1,194 lines of production code and removed 808; without imports, comments and blank
lines, 884 and 656. Merging the two relays (`47fe9b2b`) removed another 69. The estimate had counted whole files, but what the two builds
shared was their order of steps, about 150 lines. The planner, its records and the executor's abstract methods cost more than that.

These remain separate:

| Pair | Why |
|---|---|
| `HeapTail`, `RemoteReplay.advanceWatermark` | The local tail closes, reopens and is fenced in the transaction of its rows. A remote one only rises. They share `Watermark`; only the poll of open writers, about 10 lines, is repeated. |
| `StaleRowRemoval`, `ChangeApplier.deleteLoggedKeys` | One joins the log in a parallel plan and deletes in batches. The other must first stage the keys in a temporary table. |
| `BuildScheduler`, `MoveTargetChange` | One admits builds and replays all finished partitions under one lock. The other starts every build at once. |
| `RejectedRowLocator`, `SuspendedPartitions` | Both run statements that name the source and the copy, so moves still lack them. |

## What a crash loses

Only the first stream can use `COPY FREEZE`. The rest of a local partition that takes over 60 s now costs what chunks cost:
[181 instead of 117 bytes of WAL per row, and 580 instead of 384 on disk](frozen-copy.md). We did not measure that at 20 GB.
A `VACUUM` after each later stream was rejected without a trial: while another partition's build holds a snapshot, each one would scan all earlier streams again.

One index build and one verification pass are still repeated as a whole, and at 20 GB either can exceed a minute.

## The simulator

`bin/simulate --builds` runs the planner on a model of a heap, its log and its copy. With the second verification removed (`source-incarnation.patch`),
it reports a ready copy that differs from its restarted source.

## Many partitions

Empty partitions with three indexes, and a type change with a new index, on PostgreSQL 15 with the event triggers installed. Times are sums of
`pg_stat_activity` samples, from one run each at a load average of 70 to 120 on 32 cores, so only their proportions are reliable.

| Step | Statement | 400 partitions, s | 1,600, s | 400, after the fix |
|---|---|--:|--:|--:|
| Begin | All | 32 | 109 | 28 |
| | Building empty indexes, with the DDL's rewrite of them | 23 | 61 | |
| | `CREATE TABLE` | 4.6 | 18 | |
| | `ATTACH PARTITION` | 1.3 | 18 | |
| Capture | `CREATE FUNCTION` | 3.4 | 18 | 0.7 |
| Prepare | All | 6.3 | 23 | 2.0 |
| | `CREATE FUNCTION` | 4.3 | 19 | 0.7 |

We had blamed `isolate_routines` for Begin. It cost the capture and Prepare instead: it planned and ran a scan of all routines after each function.
It now returns at once for the agent's functions in a change's namespaces. `record_routine_tuples` likewise skips a GRANT that cannot name a routine.
`RoutineRoleTest` counts the rows of `pg_proc` that both read.

Begin is unchanged. Only `ATTACH PARTITION` is quadratic, and creating partitions later would move that cost to the build. The larger, linear cost
is the empty indexes. Avoiding it means deriving each partition's index names and definitions without running the DDL on it, which is not built.

## Speed

`FrozenCopyBenchmark`, its first two builds only, alternating on an idle 32-core machine. WAL and disk bytes per row are unchanged. Moves were not timed.

| | `4e1d0d1a`, s | `2fdd0077`, s |
|---|--:|--:|
| Stream | 6.9, 6.4, 6.3 | 6.7, 6.3, 6.4 |
| Chunks | 8.8, 8.7, 8.6 | 8.1, 8.9, 8.8 |
