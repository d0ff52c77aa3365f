# The last measurements of release 0.3 on one machine

**Question.** Several [targets](targets-0.3.md) had no figure, or only one from before the work on them. Where do they stand?

**Machine.** A 32-core AMD EPYC virtual machine with 128 GiB and one disk, which ran nothing else. PostgreSQL 15, TLS and fsync. Each run had a new cluster.
[docs/benchmarks.md](../docs/benchmarks.md) has the commands and the figures of the new build; this page adds the release's, and what the runs leave open.

## The rewrite and change A

`7e6fdd20` alternated with `db3fff21`. pg_repack and the script ran only in the new build's clusters, after its rewrite. No run had a violation or a failed
operation, and none lost over 13 s of processor time to the hypervisor. `*` marks the machine's first run.

| Work | Build | Time, s | Write p99, ms | Longest write, ms |
|---|---|--:|--:|--:|
| Change B at 50 writes/s | `db3fff21` | 29.8\*, 9.9, 10.5 | 647, 438, 42 | 762, 508, 56 |
| | `7e6fdd20` | 9.6, 9.0, 9.8 | 338, 28, 79 | 397, 35, 111 |
| Change B at 3,000 writes/s | `db3fff21` | 25.5, 15.1, 17.9 | 36, 29, 87 | 107, 87, 207 |
| | `7e6fdd20` | 14.1, 9.9, 16.2 | **1,024**, 70, **1,171** | 1,065, 117, 1,237 |
| Change A at 3,000 writes/s | `db3fff21` | 3.2, 3.6, 3.5 | 17, 17, 22 | 36, 30, 54 |
| | `7e6fdd20` | 2.8, 3.0, 2.8 | 36, 18, 35 | 54, 36, 65 |

**At 3,000 writes/s the new build's median time is 21% shorter, but two of its three runs stalled writes for over a second, and none of the release's did.** The
[eleven runs](write-stalls.md#zeroed-pages) with a median p99 of 41 ms did not repeat. These runs were not profiled, so the cause is not known. The earlier samples
showed a disk that slows down after some gigabytes, and the release then [also had](write-stalls.md#a-limit-on-the-median) a write of 1.9 s.

## Twenty concurrent rewrites

`76fd2e27` alternated with `db3fff21`, at 200 writes/s on another table.

| Build | Time, s | Insert p99 before, ms | During | Update p99 during | Longest write |
|---|--:|--:|--:|--:|--:|
| `db3fff21` | 6.3, 4.9, 4.8 | 5.6, 5.2, 5.8 | 54, 41, 47 | 39, 45, 39 | 88, 73, 66 |
| `76fd2e27` | 6.3, 6.1, 5.6 | 7.1, 7.4, 7.6 | 87, 93, 54 | 95, 70, 69 | 102, 195, 73 |

Both are under the target of 100 ms, **so this shows no gain: the release is faster here.** Its 559 ms came from a shared machine and a cluster of 200 tables, and were not reproduced.

## Repack and revert

The release has neither command. Retaining old tables raised the p99 by half, and the median from 4.3-5.1 to 5.2-5.7 ms; inverse DDL cost nothing measurable. The retained conversion itself
delayed a write by up to 2.8 s. It was not profiled, and did not run without `--retain`, so the retention's share of that is unknown. A revert was timed at only this size.

## The restore

Staging takes 12 s of the 15 to 19. That is 187 to 196 MB/s for each of three copies on one disk. Earlier, an agent's [decompression](point-in-time-restore.md#measurements) allowed 670 MB/s, so we suspect the disk.

## Hot rows, the demo and the idle cost

Each is one run, without the release.

- The hot rows' partition fitted in memory, and its build took under a minute. We did not record whether it moved. **The large run of 20 GB was not repeated.**
- The demo submitted its change after about 126 s, and deleted its cluster in 20.
- The idle cost is the whole machine's CPU time in three consecutive periods of 15 s: 4.7, 5.1 and 4.7 cores. The [earlier 3.3 to 3.7](idle-cost.md) summed only the cluster's threads, on a
  shared machine. We do not know how much of the difference is that method, and how much is later work.
