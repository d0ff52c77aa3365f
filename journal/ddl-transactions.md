# One outcome for a migration and its version row

## The problem

Migration tools send `BEGIN; ALTER …; INSERT INTO schema_version …; COMMIT`. The gateway ran the change and then
committed the open transaction on shard 0. An idle timeout, a failover or the gateway's death during the change lost the
row, and the client was told 40001, "rolled back". A deferred constraint could also fail after the change had committed.

## Options

| Option | Verdict |
|---|---|
| Report 40003 | True, but the next migration run still repeats the ALTER. Kept for what cannot be made atomic. |
| Store the writes in the change and replay them | A replay can fail or give other results |
| Postpone the change and prepare just before the cutover | The transaction is open just as long, and a dead gateway leaves the change postponed forever |
| Prepare first, with the change id in the transaction's name | Chosen. The metadata already has a write-once decision, and a status request aborts an id that was never submitted. |

CREATE and DROP have no such decision. Testing whether the relation exists was the first idea; it cannot fence a paused
gateway, and `IF NOT EXISTS` sends no command at all. So `DecideRequest` records an abort among the recent request ids.

A shard asks only once the gateway's link has closed or its heartbeat has timed out. After the usual second it
would abort every change whose preflight is slower than that.

No swap can terminate a prepared transaction. One that held locks on another sharded table for hours could block
that table's committed change, so that combination is refused.

The first version hung at 100% on an adopted server that cannot prepare. The query that read that setting left its
portal, and so its snapshot, in the open transaction, and the copy waited for that snapshot. Portals are now closed first.

## The sources of 40001

| Source | Finding |
|---|---|
| Commit, a later DDL group, or a later statement of a query string, after DDL was applied | Claimed a rollback; now 40003, by one flag of the transaction |
| An RPC failure while waiting for a submitted change | Would claim a rollback; now 40003 |
| A cancel request that the metadata refused because the change was decided | Ended the wait with an error; now the wait continues |
| Batches, one-shard commits, the decision commit, CALL and DO | Already 40003 once the commit may have been sent |
| The second phase | Retries, then 40003 |

## Servers that cannot prepare

`max_prepared_transactions = 0` is PostgreSQL's default, so a refusal would stop most migration tools on adopted servers.
Without PREPARE the row cannot promise to commit, so the aim is the shortest interval with a true error.

| Option | Verdict |
|---|---|
| Commit the row first | An aborted change then looks applied, which no later run notices |
| The gateway watches its transaction and cancels the change | Misses the gateway's own death |
| A repeated migration skips DDL that equals the last change | Reports success for a second, intended `USING amount * 100` |
| The row's commit is the change's decision | Exact, but moves the decision out of the metadata to a server that may be unreplicated |
| The row's shard votes no once the transaction has ended | Chosen, and the only one built. The interval shrinks from the whole change to its vote and cutover. |

The change id carries the shard and the xid, so no record changed, and an older agent just ignores it. Deferred
constraints are checked before the change; they used to fail after it. The first version only failed the operation, which is
repeated forever: a no vote must be in the shard's report.

That interval still lost the row when the server failed in it, so the gateway now refuses the combination with 0A000 and
names the setting. A one-time restart costs less than a migration that a tool runs twice. Agents keep the no vote for a
change that an older gateway submitted.

## The version row's horizon

Prepared or open, its xid is the xmin of every later snapshot on that server.

| Step | Effect |
|---|---|
| `CREATE INDEX CONCURRENTLY` | None: it waits once for a fixed list of backends with a snapshot, and the row's transaction has none |
| The drain of an adopted table | Needed a moment without any snapshot, so two overlapping readers blocked it. It now waits for three generations of transactions. |
| `VACUUM (FREEZE)` | Does not wait, but cannot freeze the copy on that shard |

Generations are weaker than xmin, because no view shows that a transaction has imported its snapshot. Parallel `pg_dump`
needs two. They apply only while a change's own transaction is older than the mirroring.

## What remains

- Several DDL steps are not atomic together; [several-tables.md](several-tables.md) makes most transactions one step. The row commits only if all do.
- The metadata remembers 4,096 catalog requests, and none after a recovery from the shards. A shard that asks
  later than that rolls the row back.
