# What limits the rewrite, and what the model test finds

**Problem.** Change B took 15 to 34 s in three equal runs ([earlier figures](host-scheduler.md)). We suspected the
throttle or a stall.

## Profile

Commit `64f7d5f`, with a sampler for wait events, grants and host counters, and a switch that overrides the grant.
[The manual](../docs/benchmarks.md#the-rewrite-and-its-throttle) has the method, times and latencies.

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
- **Parallelism is the limit.** Unthrottled, the backends use 10 to 13 µs per row but only 6.5 of 32 processors on average.
  Five partitions are copied at once, by two backends each, and a partition's phases run in sequence.
  Index builds take about 40% of the backends' time, COPY in 26%, COPY out 16% and verification 14%.
- **The disk is next.** The host writes 1,180 to 1,320 bytes per row. Unthrottled, its disk is busy for 40% of the time,
  so more parallelism can gain about a factor of 2.5 at most.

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
