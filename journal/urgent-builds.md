# The build of a growing partition

**Problem.** In change B [at full size](parallel-moves-profile.md), today's partition took 49 s to copy, 40 to index and 56 to catch up. It grows by
45,000 rows/s, so each delay enlarges the next phase. One COPY backend writes about 370,000 rows/s, which would copy its first 3 million rows in 9 s.
That is what change A measured, on a target with little other work.

## Priority

A demand is urgent if its partitions grow by 1 MiB/s. The demand already had that rate, and already reached the hosts of the shard's standbys, so
the neighbours yield without a new message. While a host has an urgent demand, the others get an eighth of its workers, and at least one.

- A source's busiest partition has a throttle of its own on the target, which shares only the controls, the rate limit and the disk guard.
- Its chunks have their own timeline. Otherwise they would queue behind the slowly paced chunks of the work that yields.
- The growth used to be sampled between streams, so it was zero throughout the first one. `GrowthMonitor` samples it until READY.
- Suspending the other work entirely would stall other tables for as long as a 20 GB build takes.

Six shards with three copies on one 32-core machine and disk, each node on four cores: `lockstep bench --partitions 24 --rows 300000 --rate 4000
--rows-per-insert 12 --relocate always`. Runs alternated. The second build also has the long COPY below; the two were not measured apart.

| Build | Today's partition: copy, index, catch up, verify, s | Sum, s | Last partition of the cluster, s | Steal time, s |
|---|--:|--:|--:|--:|
| `85ea1080` | No result | | | 801 |
| `3ccaa2b0` | 17, 12, unfinished | | | 717 |
| `85ea1080` | 18.2, 12.2, 14.2, 2.9 | 47.5 | 47.5 | 27 |
| `3ccaa2b0` | 6.4, 3.2, 11.9, 2.7 | 24.2 | 44.3 | 84 |
| `85ea1080` | 10.4, 5.5, 17.6, 2.4 | 35.9 | 35.9 | 1 |
| `3ccaa2b0` | 6.3, 2.9, 4.7, 4.8 | 18.7 | 38.7 | 1 |

**Today's partition takes half the time, but this cluster finished no earlier:** other partitions were then last, and the cause was not examined. Every
run reached its time limit before the report, so client latency was not measured and the rows were not compared with the clients' record.

## The catch-up

**The first guess was the writers,** which waited for the extension lock and for their commits. Each batch of 128 KiB was a transaction with six round trips.
A writer now keeps one COPY open for up to 32 batches. It commits after 50 ms without input, because another writer can be waiting for one of its unique values.

**The source's query had a larger cost.** A round excludes the logged keys from its new blocks, and for that hashes the whole log. It consumes only 50,000
entries, and after 96 s of copying and indexing the log has about 750,000. The query alone, on PostgreSQL 15 with synthetic, skewed keys:

| Read | CPU time of the source's backend, s |
|---|--:|
| 16 MiB of blocks, beside 750,000 entries | 2.51, 1.97, 2.24 |
| The same beside an empty log | 0.31, 0.32, 0.34 |
| No blocks, beside 750,000 entries | Under 0.001 |

At 2 s a round reads about as many rows as arrive. So a round now reads no blocks until the log fits into it (`3d929657`). That was not measured in a cluster.

The stream also continues until a 256th of the heap remains, instead of a 32nd. At 20 GB that leaves 80 MB instead of 640 to insert into existing indexes.

## Index builds beside an incoming COPY

`CREATE INDEX CONCURRENTLY` ends with a wait for every older snapshot. Several COPY statements in one transaction would not shorten it: the wait is for the
transaction, whose id also holds back each new snapshot's `xmin`. So a build in that phase frees its workers, and up to 16 wait together. A test shows that; its gain was not timed.

## Not built

| Option | Reason |
|---|---|
| Several COPY backends for one partition | `FREEZE` permits one. The others' pages would be written twice, and [four INSERT streams](copy-pipeline.md#each-design-alone) gained little in total. |
| The catch-up's blocks from the standbys | They would not be in the snapshot of the log, so each row would need an index probe. |
