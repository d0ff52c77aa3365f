# A drop votes before it is logged

## Problem

A drop was logged first, and its shard then waited for readers without a limit. Meanwhile the partition was gone from the catalog but still
attached, so each statement that could match it had to wait. One idle transaction or a backup stopped those statements, and no timeout
ended the `DROP`. Seven rows of the known issues described what clients could see in that state.

## Decision

1. **Vote.** Each owner reads `pg_locks` (`DropVoter`). It waits for the transactions that hold the parent or the partition now, and votes no
   once one is 500 ms old. The vote requests no lock and stores nothing, so no failure needs a recovery, and the metadata and its simulation are unchanged.
   `DropVote` is in `lib/client`, and a coordinator may call it.
2. **Log** `DropRelations` as before, outside the table's change slot.
3. **Apply.** The owner stays in the lock queue, and terminates each blocker when that is 500 ms old (`DropLocks`). Such a transaction began during
   or after the vote. Drops that the previous release left pending take the same path.

A transaction with other writes votes before it prepares them, because cross-shard reads wait for prepared writes. It still holds its row locks, so
the vote reports its blockers to the deadlock detector (`DropWaits`).

A logged drop now ends promptly, which allowed two rules that had been rejected as too slow. Every statement that can match a pending drop waits for
it, whatever its transaction has used. A shard waits for the prepared writes of an accepted catalog request before it reads their tables.
These replace the comparison of lost partitions, and the gateway's extra statement after a drop.

## Measurements

Three shards on one shared 32-core machine, 60 partitions. Three open-loop clients ran 20 scans of all partitions, 50 two-shard inserts and
20 transactions per second. The table has the slowest statement of each phase, counted from its scheduled start, in one run of each build.

| Phase | Before: slowest scan | Before: slowest write | With the vote: scan | With the vote: write |
|---|---|---|---|---|
| No drop | 0.02 s | 0.03 s | 0.02 s | 0.04 s |
| 10 drops | 0.08 s | 0.09 s | 0.08 s | 0.08 s |
| A drop beside a reader that is idle for 8 s | 7.36 s | 0.07 s | 0.03 s | 0.06 s |
| 12 drops, each followed within 22 ms by a reader that stays idle for 2 s | 8.48 s | 0.13 s | 0.57 s | 0.57 s |
| 10 drops during a copy; 10 during an in-place change | not run | not run | 0.10 s; 0.12 s | 0.10 s; 0.13 s |

## Costs

- A drop under load took 0.06 to 0.16 s instead of 0.04 to 0.09 s. That run polled every 25 ms; the first polls are now shorter.
- A long transaction that begins between the vote's first sample and the lock request is terminated, and the table's clients on that shard wait
  for up to 0.5 s. That happened to 11 of the 12 readers above, which were timed to do so.
- A short transaction that holds the lock, and then runs a statement that can match the partition, gets `40001`. That happened once in the 44 drops.
- Long transactions that overlap without a gap delay the drop indefinitely. PostgreSQL would queue them behind it.
- A drop is refused while one of its shards is down. It used to be logged, and to complete later.

## Rejected, without code

| Option | Reason |
|---|---|
| Hold the lock from the vote to the decision | No late reader, but clients wait through a lost quorum or a dead gateway, and the vote needs recovery. |
| Make the drop a change | It would wait for hours behind a rewrite. |
| `DETACH … CONCURRENTLY` | It needs no exclusive lock on the parent. But a table can have one pending detach, none beside a DEFAULT partition, and it cannot share a transaction with the shard's state. |
| Terminate overlapping readers after some time, as a change does | A routine job would kill reports. The notice and `lock_timeout` leave that choice to the operator. |

## Wrong guesses

- The design expected to delete the code of pending drops. An owner can still fail between the decision and its drop, so the record, the reserved
  bounds and the wait in `PendingDrops` stay. `PartialCommits` stays for requests that wait behind a change. The tests of that state now
  stall the shard with a row lock on its state table, which a vote does not see.
- The first version abandoned a cancelled call to a shard without interrupting it. Its retry started a cancelled `VACUUM` again.
