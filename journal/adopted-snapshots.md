# Old snapshots on an adopted server

## Problem

A direct REPEATABLE READ transaction holds no lock until it first uses the table. If its snapshot
predates the mirroring of writes, it misses rows of the copy after the swap. PostgreSQL shows neither a
session's isolation level nor the tables that it will use.

The first version waited 1 s and proceeded, which gave wrong answers. The second waited 3 s in the swap
and terminated the sessions. It had two defects, both reproduced in `AdoptedCutoverTest`:

- It ended reports on unrelated tables.
- One long writer gives every snapshot the same `backend_xmin`, so transactions younger than the swap
  were exempt. One of them could import an old snapshot, and then counted 0 of 300 rows.

## Options

| Option | Against it |
|---|---|
| A row security policy that raises 40001 | Superusers bypass it, and it forbids `COPY FROM` |
| An index predicate that raises 40001 when the planner folds it | The relation cache keeps the folded predicate, and `COPY TO` plans nothing |
| Wait in the swap | The change is committed by then, so gateways wait for the report too |
| Wait in Prepare | The vote times out after 30 s and the copy is lost |
| Report READY only while no snapshot is old | Needs one quiet moment on all shards, and a report can still start just before the vote |
| Mirror as soon as each shard is ready | A postponed change would refuse writes for hours. Catching the mirror's errors costs a subtransaction per row. |
| A step between "all ready" and the vote | Chosen. One more round trip, and writes that the new schema rejects are refused during the wait. |

Only the wait in the swap and the last option were built; the others were rejected by reasoning.

## The drain

`Step.Drain` does Prepare's switch to mirroring without voting, and each repetition polls
`pg_stat_activity`. No session is exempt by age any more. A scan that finds no old `backend_xmin` is
final, because an import needs a running exporter; a marker table records it, so a long writer cannot
make later snapshots look old. The scan is not atomic, so two in a row must be empty. Background
workers and replication connections now count too.

Sessions that have used the table are still terminated, since the swap's lock would end them anyway.
That happens only if they are the last holders and no older write transaction runs. Without the second
condition, every new query on the table would look old and be terminated.

The swap repeats the check. It waits there only if rows were copied after the vote.

## The timeout

The drain first had no bound: one forgotten transaction kept every write mirrored, and the new schema's
constraints enforced, for a change that might never commit.

| Option | Against it |
|---|---|
| Keep waiting, as `CREATE INDEX CONCURRENTLY` does | A detached change has nobody who reads its status |
| Terminate the sessions | Ends reports and dumps that do not concern the table |
| Return to logging and try again later | A new durable transition, and the change still never ends |
| Abort after one hour | Chosen. The copy is lost, so the bound is long. The value is a judgement, not a measurement. |

The start time is a row in the work namespace and uses the server's clock. A timer in the agent would
restart with every crash. Tests move that row back instead of waiting. The reason also names the oldest
write transaction when that is the cause, since it need not hold a snapshot itself.

A READ COMMITTED reader also delays the vote if it uses the extended protocol: its unnamed portal keeps
the snapshot until the next statement. `AdoptionTest` had therefore replaced its reader by a `LOCK`. It
reads again and closes the portal, and `AdoptedCrashMatrixTest` covers the reader that keeps its snapshot.
