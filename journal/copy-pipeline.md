# What limits the rewrite, and what the model test finds

**Problem.** Change B took 15 to 34 s in three equal runs ([earlier figures](host-scheduler.md)). We suspected the
throttle or a stall.

## Profile

Commit `64f7d5f`, with a sampler for wait events, grants and host counters, and a switch that overrides the grant.
Six partitions of 1,000,000 rows; [the page of that release](benchmarks-0.2.md#the-rewrite-and-its-throttle) has the machine and later figures.

| Writes/s | Variant | Time, s | Mean level | Wait for standby replay, s | System CPU, s | Disk busy, s |
|--:|---|--:|--:|--:|--:|--:|
| 50 | Default | 18.7, 13.0, 11.7 | 7.5, 11.0, 10.9 | 4.2, 0, 0 | 72, 27, 25 | 5.7, 4.9, 4.2 |
| 50 | No latency throttle | 9.7, 11.8, 9.7 | 12 | 0 | 24, 28, 23 | 3.9, 4.8, 3.6 |
| 50 | The same without `backend_flush_after` | 9.6, 9.9, 10.0 | 12 | 0 | 19, 21, 19 | 4.5, 4.0, 3.7 |
| 3,000 | Default | 14.7, 15.8, 15.0 | 5.8, 4.9, 4.7 | 0 | 37, 36, 31 | 7.8, 8.5, 7.8 |
| 3,000 | Level 6 | 14.7, 14.3, 13.6 | 6 | 0 | 36, 32, 31 | 7.7, 8.6, 7.0 |

- **The one slow run was the first on its virtual machine.** It used equal user CPU time but 2.7 times the system time,
  and its standbys fell behind. We infer page faults on memory that the machine had never used; that was not tested.
- **The throttle was a wrong guess here.** In the other runs it cost 1 to 2 s, and at 50 writes/s the first two seconds
  had fewer backends. The fall to level 1 of the earlier runs did not recur, so their spread remains unexplained.
- **Parallelism limits these short runs.** Unthrottled, the backends use 10 to 13 µs per row but only 6.5 of 32 processors on average.
  Five partitions are copied at once, by two backends each, and a partition's phases run in sequence.
  Index builds take about 40% of the backends' time, COPY in 26%, COPY out 16% and verification 14%.
- **The disk is next.** The host writes 1,180 to 1,320 bytes per row. Unthrottled, its disk is busy for 40% of the time,
  so more parallelism can gain about a factor of 2.5 at most.

## Each design alone

Commit `8409d6f` has the designs behind switches, and `run-variants.sh`. They ran on top of `a6b4906`, in varying order,
without the latency throttle: one partition of 2,000,000 rows at 50 writes/s. `*` marks a run with over 5 s of steal time.
The same `COPY FROM` took 3.7 to 6.5 s of CPU time in the other runs, so **a gain below about 25% cannot be seen here**.

| Design | Total, s | Copy, s | Index builds, s | Verification, s |
|---|--:|--:|--:|--:|
| Unchanged; the machine's first two runs took 32\* and 25\* s | 10.3, 11.6 | 6.3, 6.7 | 1.7, 2.3 | 0.7, 0.9 |
| `pg_prewarm` loads the copy for the sorts and the checksum | 8.5, 10.0, 11.6 | 4.8, 5.8, 6.6 | 1.9, 1.9, 2.3 | 0.5, 0.7, 0.9 |
| Sort memory of 512 MiB per worker | 13.0\*, 11.9, 8.6 | 7.5, 6.8, 5.0 | 2.8, 2.4, 1.7 | 0.9, 0.9, 0.5 |
| No relay: a named pipe joins the two backends | 14.0\*, 11.8, 9.6 | 8.3, 7.0, 5.8 | 2.1, 2.2, 1.8 | 0.6, 0.8, 0.6 |
| ANALYZE beside the index builds | 15.4\*, 13.8, 10.7 | 7.6, 7.0, 5.8 | 5.1, 4.5, 3.1 | 0.8, 0.8, 0.6 |
| Copy in key order | 8.6, 11.7, 11.6 | 4.9, 7.1, 6.6 | 1.7, 2.1, 2.4 | 0.6, 0.6, 0.9 |
| Three readers feed the stream | 14.7\*, 12.5, 10.3 | 8.2, 7.3, 6.0 | 3.4, 2.5, 2.1 | 0.9, 0.9, 0.8 |
| Up to 15 parallel workers per task, of 32 instead of 8 | 10.9, 8.6 | 6.4, 5.6 | 1.9, 1.3 | 0.4, 0.4 |
| Four `INSERT` streams, and a vacuum without a cost limit | 9.1 | 3.1 | 2.0 | 0.6 |

None was kept.

- **The stream is bound by its writer.** We had blamed the gaps between the reader's queries, but the backend of `COPY FROM` is
  on a processor for about 90% of the copy with one reader, with three and with no relay. `COPY FREEZE` permits no second writer.
  A test of the three readers' row order timed out, and we did not pursue it.
- **The pages are already cached.** No run read from the disk. A partition larger than memory was not measured.
- **ANALYZE doubles the time of the index builds.** Its lock conflicts with theirs, and we infer that it queues between them.
- **Key order** had little to gain, because the rows are close to that order.
- **More parallel workers** halve the verification, which is 7% of the time. They need a higher `max_worker_processes`,
  and a standby stops its replay while its value is below the primary's, as it would be in a rolling upgrade.
- **`INSERT` streams** took 7.1 and 8.6 s on a second machine, against 9.8, 8.8 and 9.7. They wrote 37% more WAL and 18% more to
  the disk with the whole partition in memory, and [half as much again](frozen-copy.md) when it exceeded shared buffers.

## More processors on eight partitions

Eight partitions of 1,000,000 rows at 50 writes/s, with up to three readers per stream.

| Partitions at once | Throttle | Time, s | Disk busy, s |
|---|---|--:|--:|
| 5 (kept) | Default | 23.0\*, 24.6, 34.4 | 13.2, 14.3, 13.4 |
| 8 | Default | 20.2\*, 32.4 | 10.4, 14.5 |
| 5 | None | 18.8, 21.9, 21.3 | 11.1, 16.3, 13.5 |
| 8 | None | 22.4\*, 13.0, 21.5 | 16.2, 7.6, 15.1 |
| 8, with 32 parallel workers | None | 19.4\*, 13.8, 21.1 | 16.4, 9.4, 15.4 |

**At this size the disk is the limit, not parallelism.** Every run wrote 8.9 to 9.6 GiB, and without the throttle took
3 to 8 s longer than its disk was busy. Each had a write of over 1 s. The manual's eight runs are from the second machine: the
three whose disk was busy for at most 5.1 s had no write over 100 ms, and the five with 7.5 to 12.5 s each had one over 1.8 s.
Their user CPU times were equal within 15%. We infer that the virtual disk stalls when a cache of its host is full; `dd` writes 2 GiB at
1.2 to 1.7 GB/s. After a stall the throttle lowers the level, which adds to the spread.

**Open.** A fixed level of 4 had no write over 1 s in three runs, and at 3,000 writes/s was as fast as the controller. At 50
writes/s it took 1.8 times as long. We did not make it the maximum, because the value fits only this disk.

## Paths that remain

| Path | Why it stays |
|---|---|
| `BlockStream` | The bulk copy of local and remote builds |
| `ChunkCopier` | Resumes a local stream, copies types without a lossless binary format, and finds a rejected row's key |
| `TailCopier` | Is idempotent, which requires the shadow's key index; the other two run before that exists |

## Faults that the model test finds

Each fix was reverted alone, and `CopyModelTest` ran its 15 default seeds once on PostgreSQL 15.

| Reverted fix | Failing seeds |
|---|---|
| Removal of the statement mirror; it was restored for every eligible partition, not only busy ones | 2, 3, 15 |
| The tail's position is stored with its rows | 12, 15 |
| A temporarily disabled capture trigger fails the change | 2, 5, 8, 11 |
| The mirror skips a version that a nested statement has overwritten | 12 seeds |
| Deferred constraints are checked before the shadow is altered | 5, 6, 11, 12 |
| The replay detects a reused `ctid` | 7, 10 |
