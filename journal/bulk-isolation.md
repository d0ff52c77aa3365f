# Isolating bulk work instead of idling

**Problem.** The [earlier controller](throttle-controller.md) failed in both directions. [At full size](full-size-profile-0.2.md) it gave
the change 0.36 of a quiet host's two cores while 0.75 were idle: one slow write in 100 ms lowered the level, whatever its cause. On a
saturated disk it reacted after the stall had begun, and it could not slow a running index build.

## Options on plain PostgreSQL

A primary and two standbys on 8 cores and one disk, with a scripted rewrite beside 300 commits/s; three runs each.

| Option | 1,000 rows/s | Write p99, ms | Outcome |
|---|--:|--:|---|
| No protection | 436, 521, 474 | 6,072, 3,279, 3,630 | |
| Freeze the bulk processes while a probe's `fdatasync` exceeds 1.5 ms | 269, 352, 342 | 42, 24, 30 | Chosen |
| A cgroup with `cpu.idle` | | The median fell from 6.4 to 1.8 | Chosen |
| A fixed disk budget, `ionice`, a blkio limit, `SCHED_IDLE` | | The stalls remained | Rejected |

## Design

- **Separate backends.** A change's `application_name` identifies it to its triggers, so it cannot mark bulk work. Moving a process
  between cgroups for each task is too slow. The pool therefore keeps bulk connections apart, and reports their process ids.
- **Calibration.** The threshold is three times the lower quartile of the probes, and at least 1.5 ms ([now 4](write-stalls.md#a-cheaper-gate)). On a disk that others keep slow
  that would freeze the work almost always, so it rises while the work is frozen for over 60% of the time.
- **The watchdog** is a process, because no kernel timer ends a freeze, and a paused agent runs nothing. It thaws unconditionally
  rather than on a missing heartbeat, so the bound does not depend on which of the agent's threads hangs. It is a shell loop: a second
  JVM would cost tens of MiB per node.
- **Starvation.** An idle cgroup has 0.3% of an ordinary process's weight. The agent compares its CPU time with the number of its
  runnable processes, and restores normal priority for a while.
- **The controller** tries the minimum level before each decrease. Slow writes that persist there are not its own.
- **One machine.** Nodes publish their running workers in shared memory, with expiry times instead of locks, and share one probe per
  disk. This was not measured with 120 nodes.

## Each part alone

`lockstep bench rewrite --partitions 8 --rows 800000 --rate 3000`, three copies on one 32-core virtual machine and disk, with the
variants in rotation. All have the new controller, at first with a burst limit of 5 s. `*` marks the machine's first run.

| Variant | Time, s | Write p99, ms | Longest write, ms |
|---|--:|--:|--:|
| No isolation | 28.1, 26.9 | 2,671, 338 | 2,753, 473 |
| Idle priority alone | 20.8, 23.4 | 3,162, 176 | 3,260, 246 |
| With the gate | 42.2\*, 17.8 | 363, 444 | 465, 500 |
| The same, frozen for up to 90% | 27.2, 24.4 | 598, 108 | 643, 153 |
| The same, with a threshold of 5 ms | 15.8, 23.3 | 58, 258 | 96, 307 |

No gated run had a stall of seconds, which [did not repeat](#against-the-release). These runs cannot rank the thresholds. Six more runs logged wait events and slow probes:

- The remaining slow writes waited for WAL flushes of 40 to 120 ms. In one run those coincided with the `fsync` that ends an index
  build; in another run they also occurred before the change. After the swap they came with the cleanup, which is not isolated.
- **A wrong guess:** a burst of slow writes always seems to end because of the trial. With a limit of 5 s of the table's budget, single
  stalls of 80 ms took the level from 12 to 2 and the change to 36 s, without removing them. The limit is now 20 s.
- A write to `cgroup.freeze` sometimes took 30 to 40 ms, on all nodes at once. We infer that it waits for the kernel's cgroup mutex
  while a process moves.

## Against the release

The same command with 600,000 rows, in rotation on one machine. The new build also has other changes to the copy.

| Build | Time, s | Write p99, ms | Longest write, ms |
|---|--:|--:|--:|
| `db3fff21` | 43.3\*, 14.0, 14.7 | 207, 156, 174 | 272, 232, 248 |
| Isolation | 25.3, 18.0, 17.1 | 668, 2,540, 492 | 741, 2,605, 508 |
| The same, writing back a growing index every 10 ms | 11.6, 18.4, 19.7 | 33, 2,589, 3,195 | 70, 2,654, 3,244 |

**In this benchmark the new build is no faster, and its write latency is worse.** The goal of a p99 of 50 ms was missed. The index writeback
showed no gain and was left out. The stalls of about 3 s were [examined later](write-stalls.md), and they also occur without isolation. The release's
controller held this host at a lower level, while the new one starts at the maximum; [earlier runs](host-scheduler.md) also
stalled at high levels. Candidates are the writers that the gate does not reach: checkpoints, the kernel's writeback, and file deletion.
Quiet hosts with a disk of their own, for which the controller was rewritten, were not measured.

## The slowest writes of a 2-core host

`bench --partitions 36 --rows 100000 --rate 150 --warmup 15 --relocate never --change B`, on three nodes that were pinned to two cores each of a quiet 32-core machine.
Each variant alternated with its parent. Write p99 before the change was 7 to 11 ms, and 23 in the run marked `*`, which lost time to the hypervisor as `†` did.

| Variant | Time, s | Write p99, ms | Longest write, ms |
|---|--:|--:|--:|
| Unchanged, while sampling wait events | 23.8, 17.6, 17.4 | 94, 29, 46 | 157, 109, 89 |
| A boost starts at 100 ms instead of 1 s (`ce088de9`), likewise | 22.3, 18.1, 20.5 | 39, 164, 43 | 78, 301, 84 |
| The same with `lockstep.hostProcessorCount=1` | 17.3 | 32 | 81 |
| Unchanged | 26.8, 31.2†, 18.3, 17.3 | 36, 35, 37, 24 | 113, 99, 93, 54 |
| A boost of 10 ms after 10 ms without any progress (`e39ca7ef`) | 35.5\*, 15.8, 37.5†, 21.7 | 38, 28, 37, 30 | 72, 47, 64, 68 |

**Both changes were reverted, and the goal of twice the earlier p99 is missed:** it is three to four times.

- **A wrong guess:** the boost is not the cause here. It applied for 0 to 4% of the time, and the hosts were 86 to 90% busy.
- In the two runs with the longest waits on the sampled server, commits waited for `WALInsert`. We infer that a backend of idle priority was preempted while it held that lock.
  The second variant addresses this and shortened the longest write, but not beyond the noise. Pinning can also delay the kernel's load balancing, so it deserves a trial on real 2-core hosts.
- The ordinary second has a p99 of 15 to 30 ms. Its slow commits wait for `SyncRep` and `WALWrite`, mostly during index builds.
- Work of normal priority took about one core, on a loaded machine: the agent's virtual threads with the relay 0.2, its event loop 0.17, WAL receivers and senders 0.25,
  clients' backends 0.11, gRPC 0.07 and the compilers 0.05.

A quiet server now reloads `max_wal_size` only after a change of 25% instead of 5%. Its gain was not measured.
