# Moves that are added to a running change

**Problem.** The plan was fixed at the submission. In [the full-size run](parallel-moves-profile.md) the last 2-core shards took 141 to 164 s against a median
of 97, and a disk at 15 MiB/s made a change five times as long. A build's snapshot gave four hot rows [a median of 27 s](large-run.md), and nothing reacted.

## The protocol

| Question | Choice | Rejected |
|---|---|---|
| How does a shard learn of a move? | `ReassignPartitions` raises the plan's `moveRevision`, by compare-and-set under the epoch. `TablePlanner` runs `REVISE_MOVES` before any step while the stored revision is lower. | A step from the coordinator: a new primary would need it again. |
| When? | Before the first vote | A shard that has voted keeps mirroring, and has nothing left to build. |
| How does the shard change its builds? | It releases or starts single partitions. | Reopening the change, as after a crash. That is less code, but a slow source would lose the builds that it keeps. |
| Who may consume a partition's log? | The move that a marker on the source names. A round tests it in its own snapshot, so a former target deletes only entries that its successor does not need. | Waiting for the former target to confirm: it is the slow one. |
| The capture of a build that has begun | It is kept for the target. | New triggers need `ACCESS EXCLUSIVE` to drop the old ones. |
| The source of an in-place change | It keeps its finished indexes; the swap detaches the outgoing partitions first. | Replacing it by an empty copy, as at the submission, moves finished builds too. |
| The target's objects | One namespace per added move | A shared one, in which truncated index names of two revisions can collide. |

Every shard runs `REVISE_MOVES`, also if no move concerns it. That is one small transaction per revision.

## The estimate

Shards that share hosts form a group, and only moves between groups gain anything. Work is counted in copied rows: an index build in place is 0.2, and
converting and hashing a row for another shard 0.3. These ratios are rounded from the two full-size limits and [the work per row](work-per-row.md).

An index build reports no progress, and equal partitions reach that phase together. A plain rate therefore falls to zero in every group, at slightly different times.
So each group has two bounds: a source is judged by its earliest possible finish, and a target by its latest. A move starts only when the targets are about to become
idle, because a host that has lost its processors for some seconds can recover until then.

`ScheduleSimulation` models 40 triples whose speeds differ by 5%, and which lose half of their processors for up to 8 s about once a minute. The table has the time over
that of an even division, for three seeds, with the number of moves in parentheses. "Full size" is 17 partitions of 20 GB per shard.

| Fixed plan → scheduled | Rewrite, full size | Rewrite, reference run | In place, full size | In place, reference run |
|---|---|---|---|---|
| No fault | 1.30 → 1.30 (0), 1.25 (0), 1.25 (0) | 1.15 → 1.11 (7), 1.16 (0), 1.16 (0) | 1.23 → 1.23 (0), 1.26 (0), 1.29 (0) | 1.36 → 1.36 (0), 1.38 (0), 1.32 (0) |
| One triple at 0.2 from the start | 5.68 → 1.27 (51), 1.24 (51), 1.24 (51) | 4.89 → 1.13 (58), 1.15 (47), 1.15 (52) | 5.69 → 2.89 (52), 2.60 (43), 2.82 (48) | 5.11 → 2.89 (52), 2.37 (50), 2.42 (49) |
| One at 0.6 | 1.93 → 1.29 (26), 1.24 (17), 1.54 (16) | 1.65 → 1.12 (20), 1.14 (30), 1.14 (30) | 1.91 → 1.91 (0), 1.78 (0), 1.93 (0) | 1.92 → 1.81 (23), 1.61 (0), 1.73 (0) |
| One at 0.1 from 80% of the time | 4.57 → 1.78 (13), 1.34 (15), 1.34 (15) | 3.15 → 1.10 (19), 1.13 (17), 1.11 (19) | 4.63 → 4.63 (0), 3.92 (0), 4.68 (0) | 5.05 → 2.30 (18), 1.84 (9), 2.00 (9) |
| One at 0.2, and a midnight at 40% | 5.63 → 1.26 (90), 1.25 (88), 1.22 (90) | 4.84 → 1.13 (83), 1.14 (81), 1.15 (86) | 5.61 → 3.62 (52), 2.82 (62), 3.23 (55) | 5.11 → 2.46 (69), 2.39 (69), 2.37 (69) |

The fixed plan has one seed. The source's reads bound an in-place change: they cost more than its index builds.

What was wrong at first:

- A window of 10 s moved 8 to 17 partitions in three of four undisturbed reference runs, to gain 3%. It now spans a quarter of a group's work, up to a minute; one of three runs still moves seven.
- A phase that was overdue counted as 50 times slower than usual. An in-place change then moved its last builds, which took 24 times the even duration instead of 15.
- Judging an overdue phase only by its age fixed that, but reacted too late to a host that became slow at 80% of a full-size change: 2.6 times instead of 1.4. Counting it
  as five times slower at once changed little (2.4 to 2.6).
- The real cause was that the last builds of a slow group were assumed to get its whole rate once the others had left. A build now keeps its share.

## Slow primaries

[At full size](steal-aware-profile.md) the hosts were short of processors, not of disk bandwidth. That slows one primary, while the other two of its triple finish in time and hide it. Each shard now also has a finish of
its own, from its mean rate times 1.5, and loses builds first. The limit is 24 sources instead of eight groups. Targets are chosen by their builds over their speed, and added moves read from the source's standbys.

The reference run in the simulation, with three seeds. The simulation does not model the standbys' reads.

| Time over an even division | Rewrite, before | Now | In place, before | Now |
|---|---|---|---|---|
| No fault | 1.11, 1.16, 1.16 | The same | 1.36, 1.38, 1.32 | The same |
| One primary at 0.3 | 1.29, 1.24, 1.20 | 1.26, 1.13, 1.11 | 2.41, 2.13, 2.22 | 1.54, 1.45, 1.49 |
| Twelve primaries at 0.25 to 0.69 | 1.62, 1.56, 1.46 | 1.17, 1.17, 1.18 | 2.34, 2.69, 2.33 | 1.69, 1.56, 1.64 |
| One triple at 0.2 | 1.13, 1.15, 1.15 | 1.18, 1.18, 1.15 | 2.89, 2.37, 2.42 | 2.92, 2.55, 2.79 |

The last row is worse, with about ten more moves in place. I suspected that targets look slow while they wait for their source, and excluded moved builds from a shard's own finish. That changed nothing.

## Hot rows

The database's update rate cannot tell four rows from a million. Under a snapshot, each page of a hot row's versions adds an index entry that every later update reads. So
`HotRowDetector` looks for an index whose entries read, minus rows fetched, grow per update for three samples, and exceed 20,000 per second. It sees any table and any client,
which a sketch of keys in the batcher would not. It runs only while a build has held a snapshot for a second.

## Missing

- A moved partition cannot return to its owner. A row over 32 MiB therefore aborts a change that would have succeeded in place.
- Each source takes part in the handoff, so at most 24 shards lose builds.
- The tables of one decision are scheduled separately.

## A stalled build beside tiny ones

In a test whose other shards each reported about 185 rows, a stalled build was not moved within 3 minutes. Their rate, which is the reference for a target, was
probably too low to promise a gain. With larger, analyzed partitions it moves. This is not fixed.
