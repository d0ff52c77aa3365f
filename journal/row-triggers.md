# Row-level triggers on Lockstep's own tables

**Problem.** Only an adopted table could have a trigger, so an `updated_at` column could not be maintained.
Only the chosen options were built; nothing was timed.

| A copy's triggers | Against it |
|---|---|
| Create them in the swap, as for adopted tables | Needs its own code for renamed and dropped columns. A new trigger's function could be dropped before the swap, which must not fail. |
| Copy rows under `session_replication_role = replica` | The mirror runs in clients' sessions, and would have to set it for each write. |
| Clone them, apply the DDL, and disable them until the swap | The swap locks each new partition once more. Chosen: PostgreSQL finds the conflicts, and attached partitions inherit the state. |

An in-place change refuses new dependencies because they could be dropped before its swap. Under that rule every
`CREATE TRIGGER` would copy the table. The vote record now has a trigger with the same function, which never fires.

`CASCADE` would still remove that trigger, or a shadow's. The dependency guard therefore also covers the tables of running changes.

Views, policies and foreign keys were not built. A view needs its text in the metadata and an expansion in the gateway.
A policy on the parent does not protect partitions, which every login may read. A foreign key needs the referenced table on every shard.

## Batches

Writes to such a table were at first still batched. A trigger that stored `txid_current()` then saw 120 transactions for 320
autocommit inserts. The committed schema now records whether the table has a trigger, and gateways at first batched none of its writes.
[plain-transactions.md](plain-transactions.md) has that cost, and the proof by which a shard now batches most of them.
