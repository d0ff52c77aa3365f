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

## What remains

- Several DDL groups are not atomic together. The row commits only if all of them do.
- An adopted server with `max_prepared_transactions = 0` keeps the old order, without the idle timeout.
- The metadata remembers 4,096 catalog requests, and none after a recovery from the shards. A shard that asks
  later than that rolls the row back.
