# One scheduler per host

**Problem.** Every primary ran its own controller on the write latencies of three hosts, and started at half
of at most eight workers. A local cluster had only four, because its JVMs see four processors. The goals were
three times pg_repack's speed and 80% of a bare copy's at 50 writes/s, and 1.5 times with p99 within a factor
of two at 3,000. **All were missed**; [the page of that release](benchmarks-0.2.md#the-rewrite-and-its-throttle) has the final figures.

## Design

`HostScheduler` computes one level from the writes of its own primaries. They share its workers and copy rate,
and request a grant from the hosts of their standbys. A host that does not answer sets no limit, which also
covers a rolling upgrade. Each change can always run one task. The replay is still not admitted.

A frozen stream never waits for replication, so it can queue WAL ahead of client commits. Bulk work therefore
waits while `flush_lag` exceeds 40 ms. Neither that rule nor the sharing was measured by itself, and nothing
here was measured on separate hosts.

## Steps

Change B on partitions of 1,000,000 rows; three copies on one 32-core virtual machine, PostgreSQL 15. Each
figure is one run, on five different machines. The first run on a machine was usually its slowest; we suspect
the first use of its memory. Differences below a factor of two in time are weak evidence.

| Step, at 50 writes/s | Partitions | Time, s | Longest write, ms |
|---|--:|--:|--:|
| The scheduler (`19a87e1`), still with four workers | 8 | 20.5 | 52 |
| No wait for the update rate, a small relay buffer, more sort memory, parent-only ANALYZE (`ee2afac`) | 8 | 20.8 | 67 |
| 32 workers (`0638412`) | 8 | 26.4 | 152 |
| The same with the controller overridden to unlimited; pg_repack took 20.5 s | 8 | 11.3 | 55 |
| 32 workers, 16 partitions at once | 17 | 44.2 | 557 |
| Eight at once, and a bounded fall of the level (`1c626a8`, `4b11b4c`) | 17 | 49.9, 43.8, one unfinished | 1,360, 2,523 |
| The same without `ExtensionFlusher` | 17 | 32.6 | 1,081 |
| Five at once, two workers per level, 64 MiB sorts (`3e79377`) | 10 | 34.4, 15.1, 25.0 | 524, 57, 84 |
| One partition of 6,000,000 rows, 32 workers | 1 | 31.3 | 56 |

- **More streams stall the WAL.** In the 17-partition runs, commits waited in `WALWrite` and `WALSync` a few
  seconds into the copy. The cause in the disk is unknown. One such stall took the level from 48 to 1, hence
  the bound on its fall. The limit of five partitions was not run on 17.
- **One partition is bound by its stream**, which took 17 of the 31 s. `COPY FREEZE` allows one writer. Parallel
  chunks would be faster, but [write half as much again](frozen-copy.md), so the stream stays.

## The cost of a row

| Active backend time in the 11.3 s run | Two indexes | COPY in | COPY out | Verification | ANALYZE |
|---|--:|--:|--:|--:|--:|
| µs per row | 4.8 | 3.6 | 2.0 | 1.4 | 0.4 |

| Candidate | Result | Outcome |
|---|---|---|
| Analyze only the parent before version 18, by locking the partitions and using `SKIP_LOCKED` | ANALYZE took 2.9 s instead of 4.1; the saved part was serial | Kept |
| Start the stream before the first update rate is known, and roll it back if that is high | Removes a wait of up to 1.2 s | Kept |
| Relay 64 KiB batches on one thread instead of queueing whole chunks | 176 to 179 JVM pauses per run instead of 392; no measurable gain in time | Kept |
| Sort memory of 256 MiB per worker (`9640f58`) | CPU for both indexes of 2,000,000 rows, three runs: 4.7 to 5.5 µs per row, against 3.9 to 4.1 with 64 MiB and 3.4 to 3.6 with 16 | Reverted; we had expected a gain. A parallel build needs 32 MiB per worker. |
| lz4 instead of zstd for the index WAL | 4.3 to 4.7 µs | Rejected |

The other candidates were [measured later](copy-pipeline.md#each-design-alone).

## Time against p99 at 3,000 writes/s

Eight partitions, except in the first row (three). The typical p99 is the median over 28 equal intervals.

| Level | 1,000 rows/s | p99 before, ms | Typical p99 | p99 of the run | Longest write |
|---|--:|--:|--:|--:|--:|
| 2 | 145 | 8.7 | 14 | 46 | 138 |
| 6 | 380 | 7.8 | 14 | 44 | 106 |
| 8 | 457 | 11.8 | 18 | 52 | 115 |
| 16 | 589 | 7.2 | 39 | 1,352 | 1,458 |
| Adaptive, limit of 10 to 11 ms: mostly level 1 | 104, 116 | 5.8, 5.5 | 15, 12 | 27, 13 | 245, 68 |
| Adaptive, limit of 16 ms | 205, 95, 216, 186 | 6.5, 8.0, 9.0, 8.9 | 17, 19, 17, 19 | 22, 146, 21, 188 | 105, 754, 105, 389 |
| pg_repack | 327 | 5.7 | 44 | 57 | 90 |

The typical p99 hardly depends on the level up to 6, so a limit near 11 ms costs time and gains little. The
default limit is therefore at least 16 ms. In a short run, Prepare and Swap set the p99: Prepare blocked writers
for 45 to 80 ms, and writes stayed slow for about 0.4 s.

The controller still ends near level 1 in most runs, although level 6 was two to four times as fast. A
controller that tests whether slowing down helps remains untried.
