# Write stalls during a rewrite

**Problem.** With [isolation](bulk-isolation.md#against-the-release), a rewrite was slower than in `db3fff21` and stalled writes for up to
3 s. We suspected the controller's start at its maximum level. **No level removed the stalls, so the controller is unchanged.**
Most came from [the agent's own writeback](#zeroed-pages).

**Method.** `lockstep bench rewrite --partitions 8 --rows 600000 --rate 3000`, three copies on one 32-core virtual machine and disk, with
4 or 5 s of warm-up. It was modified to repeat the change in one cluster without checking the clients' writes, and to sample wait events,
blocked processes and the disk's counters every 100 ms. `*` marks a cluster's first change, which alone is comparable with the release's runs.

## Levels, sort memory and the gate

The gate probes every 5 ms unless noted. This machine's processors waited for the hypervisor, for 120 to 720 s in total per cluster.

| Variant | Time, s | Write p99, ms | Longest write, ms |
|---|--:|--:|--:|
| The controller, with a freeze threshold of 1.5 ms | 27.1\*, 11.2, 14.7\* | 367, 63, 75 | 438, 154, 101 |
| With a threshold of 4 ms | 11.7 | 56 | 71 |
| With a probe every 1 ms, frozen for up to 90% | 10.2 | 55 | 191 |
| With 64 MiB of sort memory | 15.2 | 1,147 | 1,180 |
| Fixed level 4, threshold of 4 ms | 16.9 | 348 | 399 |
| Fixed level 6, one worker per level, threshold of 4 ms | 20.4, 18.4\* | 733, 1,458 | 766, 1,491 |
| The same at level 8 | 11.0 | 46 | 68 |
| The same at level 6 with 64 MiB of sort memory | 24.5 | 5,472 | 5,538 |

A last run without freezing is omitted, because it began with a backlog of 24 s.

## A limit on the median

At level 6 the disk had few requests in flight, and yet writes were late for many seconds. The benchmark's 64 connections fall behind
at a mean latency of 21 ms, which is below the controller's limit of 32 ms. We therefore counted writes as slow when a busy host's median
exceeded a lower limit. A second, quiet machine; the threshold is 4 ms.

| Variant | Time, s | Write p99, ms | Longest write, ms |
|---|--:|--:|--:|
| `db3fff21`, unmodified | 28.1\*, 27.8\*, 12.8\* | 100, 1,827, 40 | 139, 1,901, 104 |
| No median limit (kept) | 11.2, 14.7, 11.9 | 79, 97, 1,180 | 136, 244, 1,204 |
| A limit of 16 ms | 11.5, 11.7 | 45, 313 | 90, 350 |
| A limit of 11 ms | 16.3\*, 38.6\*, 18.1\*, 10.8 | 97, 1,303, 623, 37 | 178, 1,442, 717, 307 |

Without a stall the host's median is 9 to 12 ms at the maximum level, so the lower limit mostly starts needless trials. Both were rejected.

## What the samples show

- **The disk slows down.** The three longest stalls on the second machine began 5 to 7 s into the change, after 2.3 to 4.4 GB. Its
  throughput fell from about 1,000 MB/s to between 200 and 400, with 12 to 30 requests in flight. Two of them began after the
  controller had already halved the level, and continued at the minimum. We suspect the hypervisor's cache, which the guest cannot observe.
- **File deletion.** In seven runs the longest write, of 136 to 438 ms, came at the very end, while the file system discarded blocks,
  presumably for the cleanup's first `DROP TABLE`. The release has the same cleanup. Truncating files in steps remains untried.
- On the first machine, neither checkpoints nor lock waits were among the frequent waits in a stall, and dirty pages stayed below 1.5 GB.

## A cheaper gate

On 2-core virtual hosts the agent's CPU time rose from 0.18 to 0.33–0.44 cores during a change. The gate polled every 0.5 ms and probed
every 1 ms. The probe now publishes its next start, so the gate sleeps until a flush can have reached the threshold. Probes are 5 ms apart,
and processes are sampled every 100 ms instead of 50. The threshold is 4 ms, because 1.5 protected no better in the single comparison above, and a move's `COPY` ran
only 63% of the time on a quiet target.

Alone on an idle disk of the 32-core machine, the gate's two threads use 50, 47 and 53 ms of CPU time per second, instead of 170, 167
and 159. Neither the 2-core hosts nor the move were measured again.

## Zeroed pages

We then sampled, for each second, the bytes that each kind of process dirtied and the bytes that reached the disk. Replay extends a copy with zeroed pages
and keeps the rows in shared buffers. The [`ExtensionFlusher`](steady-baseline.md#checkpoints) wrote those zeros on both standbys, in a burst every 100 ms, and
no gate covered it: about 2 GB of a change's 6 GB. The command is as above, with 10 s of warm-up and a new cluster for each run, on a quiet machine.

| Variant | Time, s | Write p99, ms | Longest write, ms |
|---|--:|--:|--:|
| Unchanged | 16.9, 10.5, 10.6 | 211, 140, 598 | 293, 179, 659 |
| Frozen for up to 95% of the time | 10.1 | 164 | 199 |
| No flusher | 10.1 | 31 | 79 |
| Both | 10.2 | 47 | 89 |

Without the flusher, a checkpoint's fsync or the kernel writes those pages at once. So it stays, but between checkpoints it writes growth above 20 MiB/s
with a lag of 20 s, in evenly spaced pieces. When a checkpoint starts, it leaves its backlog to that checkpoint, which writes the same pages with their rows.
The cleanup now also pauses for eight times a drop's duration. The two were measured together, alternately with their parent:

| Build | Time, s | Write p99, ms | Longest write, ms | The processors waited for the hypervisor, s |
|---|--:|--:|--:|--:|
| Before | 44.4, 22.4, 10.5 | 19,792, 643, 41 | 19,923, 692, 77 | 311, 106, 1 |
| After | 9.7, 9.3, 10.4 | 55, 65, 63 | 94, 111, 114 | 313, 51, 1 |

The first two runs before lost up to 13 cores to steal time, so they overstate the gain. Part of the writeback now follows the change, outside the measured period.
In all three runs after, the longest write came in the last second, with the swap and the first `DROP TABLE`. Delaying that drop would only move it out
of the measurement. PostgreSQL truncates all files of a table at once, and punching holes beforehand would destroy data if a failover lost the swap.

Eight more runs of a later build, on another such machine, had a p99 of 309, 38, 34, 36, 81, 41, 31 and 34 ms, and longest writes of 401, 74, 70, 71, 133, 82, 66 and 77 ms.
The first took 19.6 s and the others 8.8 to 10.1. **The median p99 of all eleven is 41 ms, but one had a write over 250 ms.** On each machine the first run
was the slowest, for a reason that we did not find. These runs did not check the clients' writes, and did not alternate with `db3fff21`.

## The checkpoint after a move

A move's new owner [wrote 400 MiB/s for two seconds](parallel-moves-profile.md). Plain PostgreSQL shows the same shape: 3.5 million rows in shared buffers, two
indexes with random keys, 54,000 inserts/s, and a checkpoint that the WAL's size starts. One run each, on a tmpfs:

| `checkpoint_completion_target` | WAL in the first seconds, MiB/s | The checkpointer's writes, MiB/s | Highest sum |
|---|--:|--:|--:|
| 0.25 | 43, 122, 26, 15 | 47, 194, 42, 22 | 316 |
| 0.9 | 60, 95, 33, 25 | 27, 51, 20, 15 | 146 |

The first insert into each index page logs its image. The checkpointer measures its schedule in WAL, so it accelerates during that very burst. The
images cannot be spread, but the checkpointer can. A higher target alone shortens the distance between checkpoints, so a busy server now gets it together with up to 52% more
`max_wal_size`, from spare disk space. **This was not measured on a cluster.**

`max_wal_size` is also what a restart replays. Standbys report the bytes that they replay per second of CPU time, and it is limited to two minutes of that.
On a large disk a busy shard can therefore have more checkpoints than before. No recovery was timed.
