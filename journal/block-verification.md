# Verifying in block order

## The problem

A move, and the copy of a busy local partition, were verified by ranges of keys, because a long snapshot slows hot rows
([short-snapshots.md](short-snapshots.md)) and an update moves a row between ranges of blocks. With a hashed key that is one random heap read
per row. On a partition of 6 million rows (2.1 GiB) with 768 MiB per node, a move verified 7,100 rows/s and a local copy 4,000:
about 35 hours for a shard of 333 GB. Even in memory, today's partition took 46 s of change A's 122
([the profile](full-size-profile-0.2.md)).

## Options

| Option | Result |
|---|---|
| One snapshot, sequential | 1,460,000 rows/s, but the snapshot lasts minutes at 20 GB. It remains the method for quiet local partitions. |
| Sums per bucket of keys, with a recheck of the buckets that differ | Rejected in a trial on plain PostgreSQL: with updates all over the table every bucket differs. |
| Spool each key's and row's hash on both sides, collect the written keys, compare the rest, and then compare the written keys by index | 175,000 to 389,000 rows/s in that trial. It has to follow the growing tail, and to collect the keys of all inserted rows. |
| **The same, anchored at one complete round** | Chosen. |
| Hold one snapshot on the target only, which needs one spool | Not built: the local copy has no second server, and one algorithm serves both. |
| 8 bytes per row, or a Bloom filter of the written keys | Not built. A collision hides a row that the replay does *not* replace. After a failover of the source that can be a lost commit, which the verification exists to find. |

## Why it is exact

In the snapshot of a complete round the copy must equal the source. The job is to read both as of that instant, later.

- The source's blocks from the watermark on can receive unlogged inserts. They are few, and are read in that snapshot.
- Every later write to an earlier block has a log entry. Each round spools the keys of the log before it consumes them, and the
  log is read once more after the scans.
- The copy's scan skips rows whose `xmin` is later than that round. That excludes the replayed tail without knowing its keys, so
  the set of written keys grows only with updates and deletes, and the job has a fixed size however fast the partition grows.

The written keys are not compared by index. The replay recopies each of them, as it does for every key that is written after the
verification. A local replay keeps the out-of-line values that an update has not changed, so those are neither compared nor copied again.
The old verifier did compare a hot row once; a replay defect that affects only rows written during the whole scan would now pass.

The written keys are spooled too, and the comparison makes one pass per half a million of them, so its memory is bounded.

## Measurements

The partition above, 1 GiB per node, 8 shared cores on a loaded machine, one replica.

| | Before | After |
|---|--:|--:|
| Verification of a move, rows/s | 7,100 (768 MiB) | 1,670,000 |
| The move until READY, s | Over 850 | 24 |

A first run with 768 MiB and all 32 processors lost its agent to the OOM killer during the index builds: the sort memory follows the
processor count, not the memory.

## Indexes that exceed memory

With 4,000 updates/s on *another* table, that partition was copied into existing indexes at 8,000 rows/s, and wrote 26 GiB for half of
its rows. Such a partition is now built in bulk if twice its indexes exceed `effective_cache_size`. The price is a snapshot for the length of each
index build, which slows hot rows; `status` names it.

**Not solved.** The decision still uses the update rate of the database, not that of single rows. The harm grows with the sum of the
squared rates of the rows, which no PostgreSQL statistic gives. The growth of buffer accesses per update while a snapshot is held would
measure it directly, and the scheduler could then move the build.
