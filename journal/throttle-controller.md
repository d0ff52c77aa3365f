# Controlling the copy by the fraction of slow writes

**Problem.** The [first throttle](copy-throttle.md) kept write p99 near twice its baseline, but took 32 s
for a copy that ran in 9.5 s without it. Unless stated otherwise, the runs below are change B under 3,000
writes/s, with three copies on one 32-core machine, and each variant ran once.

## The roofline is the WAL

A script copied `ctid` ranges into separate tables on a replicated shard:

| Streams | Commits | Rows/s |
|--:|---|--:|
| 1 | Replicated, every 512 KiB | 312,000 to 338,000 |
| 2 | The same | 538,000 (495,000 into one table) |
| 4 | The same | 764,000 (693,000 into one table) |
| 6 | The same | 895,000 |
| 6 | Replicated, once | 1,259,000 |
| 6 | Not awaited (a diagnostic) | 2,175,000 |

Backend CPU stayed at 2.0 to 2.8 µs per row. The limit is the flush and replication of 201 bytes of WAL
per row, and a standby's replay was 83% busy at about 600,000 rows/s. Client commits queue in that same
stream, so no copy can use 80% of it and leave their p99 within a factor of two.

A 256 KiB synchronous write ran at 326 MB/s into a new file and at 740 MB/s into an existing one; on
8-core virtual machines it was 135 against 890. Servers therefore retain recycled WAL segments. That gain
was not measured by itself in a change.

## Options

These rows are from 14 cores of a busy machine, with 2.2 million rows. The p99 before was 4 to 8 ms.

| Variant | Time | Write p99 | Outcome |
|---|--:|--:|---|
| Three partitions at once, sharing eight streams | 5.9 s | 54 ms | The old design |
| Four partitions with one stream each, 130 MiB/s (two runs) | 6.4, 7.4 s | 27, 26 ms | Led to two streams per partition |
| The same by binary `COPY` through a file: 19% less WAL | 7.8 s | 26 ms | Rejected |
| The same with the copying backends under `SCHED_IDLE` | 7.5 s | 31 ms | Rejected |
| The same with chunks of 128 KiB | 10.6 s | 29 ms | Rejected |

In the first row, 0.7 backends on average waited for a heap's extension lock or its last page. Those
14 cores were saturated, which we noticed only afterwards, so the rejections are weak evidence. The
rejected variants were a few lines each and are not in the history.

On an idle machine, with 5.1 million rows and a p99 before of 5.3 to 11 ms:

| Level | Streams per partition | Time | Write p99 |
|---|--:|--:|--:|
| Unlimited | 1 | 11.8, 8.4 s | 19, 27 ms |
| Unlimited, first use of the machine's memory | 2 | 20.9 s | 43 ms |
| 8 | 1 | 11.4 s | 16 ms |
| 8 | 2 | 13.3 s | 23 ms |
| 8, chunks of 192 KiB | 1 | 13.6 s | 14 ms |
| 6 | 2 | 13.0 s | 15 ms |
| 5 | 1 | 14.6 s | 13 ms |
| Adaptive | 1 | 13.8, 14.3 s | 14, 18 ms |
| Adaptive, after a p99 of 5.3 ms | 2 | 23.5 s | 12 ms |

Two streams per partition halve the number of partitions that are captured at once. These runs show no
gain in time from it. The curve is steep at its low end: p99 stays above 10 ms at any rate, so a baseline
that is 1 ms lower can add half to the time.

## The controller

The old controller cut its rate by 15% whenever the p99 of 750 samples exceeded 1.5 times the baseline.
That statistic is the eighth slowest write, so noise alone held the rate down. The goal itself is a
fraction: at most 1% of writes above twice the baseline. The new controller integrates the difference
between that fraction and 0.7%.

- **A baseline goes stale.** A change that starts at night would crawl all day. After 15 s at the minimum,
  bulk work stops for 2 s and the baseline is measured again. Only a unit test exercises this.
- **Throttling the busiest partition harms its clients.** At 60,000 writes/s the level fell to 10 MiB/s
  while the partition grew by about as much, and its indexes were built one at a time. The change took
  68 s. The level now has a floor of six times the growth rate.
- **Why 60,000 writes/s did not finish.** On three 8-core machines the change was still at 99% after four
  minutes. The busiest partition was large, so it overtook the small ones and paid for its capture during
  the whole change. Each small one then repeated lock attempts of 40, 80 and 160 ms against slower write
  batches. The order is now strict, and a raised timeout carries over to the next partition.

## Result

Three alternating runs of `bench rewrite`. The new commit also has the new write path, and its benchmark
checkpoints the standbys, which made pg_repack about 13% faster too.

| Commit | Change B, s | Write p99, as a multiple of its value before | Change A, s |
|---|--:|--:|--:|
| `620a5df` | 60.9, 37.5, 47.3 | 2.4, 2.1, 2.2 | 9.4, 5.2, 6.0 |
| `cc731e3`; change A at `3067055` | 10.6, 15.3, 11.2 | 3.0, 2.6, 2.8 | 3.7, 4.3, 3.3 |

The controller misses its factor of two on a change this short. It starts at half its maximum and takes
seconds to settle, and Prepare and Swap alone delay about 0.5% of the writes.

## The result did not repeat

From those three runs we published 1.4 times pg_repack's speed. Timing the release again showed that they were
the fast end of a wide distribution. The throttle's code is the same in all of these commits. Each pair of rows
alternated on one machine; `*` marks a run whose virtual CPUs waited over 50 s in total for their host.

| Methods of a run | Commit | Lockstep, s | pg_repack, s |
|---|---|--:|--:|
| Lockstep alone, alternating with the others | `fd59322` | 18.0, 16.5, 24.9 | 15.2, 14.0, 14.6 |
| Roofline, Lockstep, pg_repack | `cc731e3` | 27.1\*, 10.0\*, 9.7 | 21.6\*, 19.2\*, 16.3 |
| | `79a3ed2` | 20.7\*, 46.4\*, 18.9 | 23.1\*, 20.4\*, 17.8 |
| Lockstep alone | `cc731e3` | 41.9\*, 20.2, 11.6, 24.0, 17.9 | |
| | `79a3ed2` | 11.8\*, 35.2, 18.6, 20.1, 28.3 | |

The newer commit was slower in five of eight pairs, and the ranges overlap, so a regression is neither shown nor
excluded. The spread has a likelier cause. In the undisturbed runs of the last pair, p99 was 12.4 ms at 35 s and
16.4 ms at 11.6 s, while the controller aims at about 11.5 ms. It therefore triples the time for the last 4 ms,
and small differences in the p99 before the change decide how far it goes. A controller that stops slowing down
when that no longer lowers the latency is untried.

## Smaller changes

- **Hint bits.** One partition of 14 million rows, on hosts limited to 2 GiB: reading each block soon
  after its copy lowered the WAL from 4,670 to 4,055 MiB, and the primary's disk writes from about 19.7 to
  15.4 GiB. The two runs were on different hosts and took 242 and 158 s, so traffic explains a part.
- **Prepare** replays in parallel while it blocks writers: 53 ms before and 33 ms after at 54,000 rows/s,
  on different machines.
- **An in-place swap** held its lock for 5 ms but its gate for 75 to 100 ms, because PostgreSQL answers
  COMMIT after deleting dropped files. A second connection now observes the commit; the step takes 30 to
  50 ms instead of 90 to 115.

## Wrong guesses

- Hashing a log key as text looked like a quarter of the replay. It costs 0.40 µs against 0.27 µs for
  `hash_record`, so commit `1f30139` was partly reverted.
- The 17 `SET` clauses of the mirror function cost 9 µs of its 21 µs per row. That lasts from the vote to
  the swap, about 0.15 s, so they stay.
- Eight-core virtual machines were no use for tuning: their p99 without a change varied from 17 to 40 ms.

## Not solved

An index build or a verification holds a snapshot, and PostgreSQL then cannot prune the versions of a
frequently updated row. For a 20 GB partition that lasts minutes.

We measured the effect by itself, on a plain PostgreSQL 15 with its data in memory, on a busy machine. One
client updated one row as fast as it could while another held a snapshot for 120 s. An update took 0.5 ms
over the first 18,000 versions, and 1.8 to 6.3 ms from 50,000 to 75,000, or about 40 ns per version.
Extrapolated, a row that takes 300 updates/s saturates after about five minutes. `CREATE INDEX CONCURRENTLY`
holds such a snapshot too, and an index build cannot be split into transactions. A whole change was not
measured at that size.
