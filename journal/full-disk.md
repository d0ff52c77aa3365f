# A full disk during a change

**Problem.** A change failed with `53100` as soon as any replica had less than 512 MiB free. Often the space was only taken by WAL, whose limit is
40% of the disk, or the shortage ended minutes later. Hours of work were lost either way.

## When to abort

| Option | Verdict |
|---|---|
| Below the reserve | The old rule. A change of 5 MiB was aborted although that gave the clients nothing. |
| Never | The capture log grows during the wait, and PostgreSQL stops when its WAL cannot be written. |
| When the change's files have grown since the reserve was entered | Needs state that survives a failover, and keeps 100 GB of copies while the clients run out. |
| Below the reserve, if the change's files exceed the remaining space | Chosen. It has no state, and the abort at least doubles the clients' space. |

When other files left no space at all, that rule still aborted changes of under 1 MiB at once. The files must therefore also exceed 16 MiB, one WAL segment.

The abort waits up to 30 s for checkpoints, unless less than 64 MiB remain. Bulk work stops earlier than that, by a twentieth of what it has copied,
so that a long change can wait longer. A standby's free space is sampled twice a second, so the guard also subtracts the last two seconds' consumption.

An index build cannot wait, and is canceled. Its files then vanish, so the space seems to suffice again. It is therefore repeated only when more is free
than it had, or after a delay that doubles from 30 s.

## Freeing the WAL

A plain `CHECKPOINT` frees little, for three reasons:

- It recycles old segments instead of removing them. The node sets `wal_recycle = off` and lowers `wal_keep_size` while the shortage lasts.
- Segments that were recycled earlier stay until they have been used. Deleting them from outside is unsafe, because a paused agent could
  delete one that the server has opened meanwhile. The primary instead switches through up to eight per round.
- A standby can only repeat a checkpoint of its primary. The node asks the primary of each of its shards, awaits the replay, and then runs a restartpoint.

In `ChangeResourceFaultTest`, a standby on a 2 GiB tmpfs had 400 MiB free and 597 MiB of WAL. One round removed 29 segments in about a second,
and the rewrite committed without any other space. By hand, the target of a move with 40 recycled segments went from 816 to 80 MiB of WAL in three
rounds. No test covers that switching, or a disk that a verification's spool fills.
