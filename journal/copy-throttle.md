# Copying fast without delaying client commits

**Problem.** A client commit waits until all earlier WAL, the copy's included, is flushed and on a
standby. The copy must be as fast as possible while write p99 stays within twice its earlier value.

**Setup.** Change B on one shard with three copies on one 32-core machine and one disk, PostgreSQL 15,
17 partitions of 300,000 rows, 3,000 writes/s through the gateways. Each row is a single run.

**First design (commit be77246).** Eight partitions at once, 2 MiB chunks, and a worker count that
followed write latency.

| Variant | Time | Write p99 before | During |
|---|--:|--:|--:|
| Adaptive | 48.2 s | 7.5 ms | 309 ms |
| Unlimited | 12.0 s | 7.0 ms | 545 ms |
| Unlimited, `backend_flush_after` and lz4 WAL compression | 13.2 s | 7.4 ms | 664 ms |
| Unlimited, `wal_init_zero = off` | 13.0 s | 8.2 ms | 238 ms |
| 400,000 rows/s | 16.0 s | 6.3 ms | 153 ms |
| 400,000 rows/s, `wal_init_zero = off` | 16.2 s | 6.1 ms | 72 ms |

The adaptive run was the slowest and still missed the latency limit. Latency over time showed periodic
stalls of 30 to 150 ms at any copy rate. They disappeared with `wal_init_zero = off`: PostgreSQL
zero-fills and syncs each new WAL segment while commits wait. No throttle can fix that, so the servers
now run with the setting off. Without those stalls, eight chunks in flight still queue 16 MiB of WAL
ahead of each commit, and the eight partitions reached their index builds together, so the copy and the
builds never overlapped.

**Second design (commit 9eecf07).** Chunks of 512 KiB at even intervals, a byte rate that follows write
latency, one partition copying while earlier ones build indexes, and zstd for the index builds' WAL.
These were measured together, on a machine whose host was contended, so only compare within the table.

| Variant | Time | Write p99 before | During |
|---|--:|--:|--:|
| Adaptive, limit 1.8 times the baseline | 23.6 s | 20 ms | 45 ms |
| Fixed 300,000 rows/s | 21.4 s | 19 ms | 573 ms |

Without traffic it took 11.4 s against 7.2 s for the roofline, and wrote 1,094 MiB of WAL against 1,294.
With about 54,000 rows/s going to one partition (700 statements/s, 100 rows per insert) the replay
converged, and Prepare blocked writers for 59 ms and Swap for 1 ms; write p99 rose from 18 to 162 ms.

**Rejected.** Binary COPY through the agent writes 150 bytes of WAL per row instead of 201, but costs
4.2 µs of backend CPU per row instead of 2.0, before the agent's own share.

**Third design.** The limit is 1.5 times the baseline, because clients saw more than the shard did.
Three partitions copy at once, and index builds that queue together share the free workers; before,
the first of them ran serially.

Commit d4a9819, with each method run in turn on the same table ([figures](benchmarks-0.2.md#the-rewrite-and-its-throttle)):

| Variant | Time | Speed against pg_repack | Against the roofline | Write p99 ratio |
|---|--:|--:|--:|--:|
| Adaptive, three runs | 51.3, 28.6, 32.4 s | 0.41, 0.62, 0.63 | 20, 19, 16% | 2.03, 2.25, 0.95 |
| Unlimited, one run | 9.5 s | 1.8 | 55% | 5.1 |
| Adaptive without traffic, one run | 9.8 s | | 66% | |

The ratio of 0.95 comes from a noisy baseline; p99 during the change was 15 ms in all three runs.
pg_repack raised it 68 to 112 times. The unlimited copy improved from 12.0 s and 545 ms in the first
design to 9.5 s and 34 ms, but the write path changed between those commits too.

**Missed.** Twice pg_repack's speed, 80% of the roofline, and narrowly the latency limit. The last factor
of two in p99 costs a factor of three in time. The likely bottleneck is the WAL flush and replication
that client commits share with the copy, here with three copies on one disk; it was not profiled on an
idle machine. Verification adds 27% of CPU that the roofline does not spend. A 467 ms write in the run
with the most host contention is unexplained.
