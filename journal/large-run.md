# The large run (commit 4e1d0d1a)

**Question.** Does a partition of 20 GB, which exceeds memory, cost the same per row as one of 2 GB?

**Method.** 53 million random keys: 11.4 GB of heap and 8.7 GB in four indexes. One replica, and 8 GiB and 8 cores per node, on one shared disk of a 32-core
virtual machine. Clients sent 1,000 inserts/s, and 1,000 updates/s to four rows. **One run each, until READY.** There was no cutover, no check of the
clients' writes, and no run of `db3fff21`.

| | Time, s | Rows/s | Rows/s at 2 GB | Copy, indexes, rest, s | Hot rows: p50, p99 | Insert p99 |
|---|--:|--:|--:|--:|--:|--:|
| Move | 359 | 147,700 | 189,500 | 103, 152, 103 | 8 ms, **3.2 s** | **1.5 s** |
| Rewrite | 330 | 160,500 | 149,400 | 120, 134, 76 | **27 s, 71 s** | 180 ms |

CPU time was 23 µs per row at both sizes. Disk bytes per row rose from 1.0 to 3.0 kB, so that target (1.3 times) is missed.

A local rewrite holds a snapshot during each index build, which keeps the four rows from being pruned. The [scheduler](move-scheduler.md) now moves such builds
where it can. The move's slow writes coincide with a saturated disk, which both nodes shared.
