# Benchmarks up to release 0.2

These runs predate the isolation of bulk work and the new write path. [docs/benchmarks.md](../docs/benchmarks.md) describes the traffic and the changes, and has the current figures.

## Against the baseline

`lockstep bench --warmup 12` (change B, 3 shards, 2.6 million rows, 3,000 writes/s) on one 32-core AMD
EPYC machine, in four alternating runs. The throttle trades change time for write latency. The baseline
has a costlier cross-shard read.

| Commit | Change time, s | Write p99 before, ms | During, ms | Longest write, ms |
|---|--:|--:|--:|--:|
| `baseline` (`94a0c09`) | 11.5, 10.4, 10.7, 9.6 | 7.1, 7.4, 8.1, 7.4 | 332, 114, 69, 70 | 520, 160, 131, 112 |
| `fd59322` | 6.7, 7.2, 10.2, 6.1 | 5.6, 6.0, 5.9, 5.9 | 22, 24, 18, 22 | 103, 54, 60, 60 |

## The rewrite and its throttle

Change B on one shard, whose three copies share a 32-core AMD EPYC virtual machine and one disk. The engine is that of
`a6b4906`, before [isolation](bulk-isolation.md#against-the-release). `lockstep bench rewrite --partitions 8 --rows 1000000 --warmup 3 --rate N` was
[modified](copy-pipeline.md#each-design-alone) to alternate the methods in one cluster and to fix the
[level](../docs/strategies.md#throttle); it did not check the clients' writes. The *bare copy* copies and indexes eight partitions at
a time, with no capture, freezing or verification. pg_repack has `--jobs=2`. Write p99 before a run was 4 to 11 ms.

| Method | Time, s | Write p99 during, ms | Longest write of all runs, ms |
|---|--:|--:|--:|
| **8 partitions of 1,000,000 rows, 50 writes/s** | | | |
| Lockstep | 13.5, 12.2, 10.2, 18.7, 18.2, 12.4, 11.7, 22.8 | 29, 1,729, 43, 5,734, 2,408, 1,810, 27, 2,359 | 5,931 |
| At level 4 | 23.7, 21.9 | 598, 122 | 705 |
| At level 6 | 17.1, 17.8 | 1,090, 41 | 1,253 |
| pg_repack | 18.0, 19.5, 19.9 | 33, 32, 144 | 201 |
| pg_repack on four partitions at once | 10.9 | 113 | 195 |
| Bare copy; its first run was the machine's first | 23.0, 6.3, 6.4 | 18,088, 995, 1,286 | 18,350 |
| **The same at 3,000 writes/s** | | | |
| Lockstep | 24.5, 26.7, 25.8 | 1,556, 1,606, 31 | 1,778 |
| At level 2 | 43.6 | 14 | 76 |
| At level 4 | 23.0 | 29 | 87 |
| At level 8 | 18.9 | 2,490 | 2,621 |
| Unlimited | 16.4 | 3,604 | 3,670 |
| pg_repack | 26.2, 25.8, 27.9 | 165, 285, 340 | 420 |
| pg_repack on four partitions at once | 11.4 | 2,195 | 2,245 |
| **One partition of 2,000,000 rows, 50 writes/s** | | | |
| Lockstep | 9.8, 8.8, 9.7 | 22, 34, 16 | 606 |
| pg_repack | 5.0, 6.0, 5.2 | 84, 332, 134 | 389 |
| Bare copy | 7.0, 7.5, 7.4 | 22, 23, 20 | 30 |

| Eight partitions; speeds compare medians | Result | Goal |
|---|--:|--:|
| Speed against pg_repack at 50 writes/s | 1.5 times | 3 |
| Share of the bare copy's speed | 49% | 80% |
| Speed against pg_repack at 3,000 writes/s | 1.0 times | 1.5 |
| Write p99 at 3,000 writes/s, against its value before | 5 to 270 times | 2 |
| Slowest of eight runs against the fastest | 2.2 times | 1.3 |
| Disk bytes per row for the host, at 50 writes/s | 1,180 to 1,280 | 1,400 |

**With default settings, a write took over 1 s in seven of these eleven runs.** The disk limits eight partitions, and the
one `COPY` backend limits a single partition; the [journal](copy-pipeline.md) has the profile.

## Change A against a script

`lockstep bench rewrite --rows 1000000 --warmup 6 --connections 128 --methods SCRIPT_1,IN_PLACE,INDEXED_COLUMN`: 17
partitions under 3,000 writes/s, at commit `a6b4906`. One shard's three copies share a 32-core AMD EPYC virtual machine and
one disk. Of three runs, the first exceeded a limit of 240 s and has no figures. They lost 4.7, 3.5 and 1.0 cores to steal time.

| Method | Time, s | Write p99 before, ms | During, ms | Longest write, ms |
|---|--:|--:|--:|--:|
| `CREATE INDEX CONCURRENTLY`, one partition at a time, without the column | 37.4, 26.1 | 8.3, 6.7 | 17, 9.8 | 29, 20 |
| Change A in place | 15.1, 8.1 | 9.3, 6.0 | 108, 41 | 146, 66 |
| A column and an index on it, in place | 11.4, 6.8 | 10, 6.3 | 33, 18 | 71, 46 |

Change A is 2.5 and 3.2 times as fast as the script, but **write p99 rises 7 to 12 times**. The probable cause is the disk:
up to 16 backends build at once, and each build ends by logging and flushing its whole index. In the faster run, the builds took
about 5.5 s and planning 2 s. The third method's index is smaller, because its leading key is constant, and its processes are warm.

With 12 partitions and almost no steal time, change A was 3.8, 2.4 and 2.6 times as fast as the script at `f814866`. Write p99
rose 3.4 to 4.7 times, and no write took over 87 ms ([runs](in-place-at-scale.md#spacing-the-builds)).

## High write rates on one machine

`lockstep bench --rows 10000 --warmup 24`: change B on 3 shards that share one 32-core AMD EPYC machine
with the clients. Three alternating runs at commit `a30e157`; all committed with no violation.

| `--rate`, `--connections` | Change time, s | Write p99 before, ms | During, ms | Longest write, ms |
|---|--:|--:|--:|--:|
| 40,000, 2,000 | 16, 15, 13 | 112, 40, 39 | 61, 47, 44 | 270, 240, 393 |
| 60,000, 3,000 | 29, 23, 21 | 21, 19, 21 | 1,073, 152, 165 | 1,163, 729, 463 |

## Coordinator kills and long queries

`lockstep bench --warmup 12 --long-queries 2 --max-rows-per-second 100000` on the same kind of machine, at
3,000 writes/s. Three alternating runs at commit `6d957c2`; no query failed.

| | Change time, s | Longest write, ms |
|---|--:|--:|
| No kill | 11.3, 10.9, 11.1 | 123, 52, 76 |
| `--kills 1 --kill-during-vote` | 11.6, 11.6, 11.5 | 78, 87, 93 |

## Memory at ten times the data

Change B on one shard under 1,000 writes/s, at commit `6d957c2`, one run each. With 255,000 and then 2.55
million rows, the agent's resident peak was 187 MiB both times, and a gateway's 474 and 490 MiB.

An idle agent had 148 MiB resident at `a6c3e6b`.
