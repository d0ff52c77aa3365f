# More locks, settings and catalog queries of routines on one shard

**Found by** a model tester of the clients.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| clients5-3 | Two clients held the lock of `f('events_1'::regclass)`. | A catalog query was exempt from the guard, also on the partition's shard. | 0A000 outside shard 0 |
| clients5-4 | `pg_advisory_unlock` in a statement on a sharded table released nothing. | Only the lock functions were refused. | 0A000 |
| clients5-5 | A local setting held on one shard after a comment or `$$` before its name, or in `CREATE TABLE AS`. | The follower's pattern lacked those forms, and it did not run after that statement. | It does. |
| clients5-6 | A routine's query of `information_schema`, `pg_tables`, `pg_indexes`, `pg_inherits` or `to_regclass` missed a sharded table. | The gateway rewrites only a statement's own catalog queries. | 0A000 if a constant or parameter of the call names a sharded relation |

**Remainder.** The setting of a routine in an inserted partition key was lost (clients5-5), because the key is evaluated in another transaction; it is now refused.
A routine that computes the table's name, or lists all tables, still gets one shard's catalog (clients5-6). Refusing every such routine was
rejected: migrations use them for unpartitioned tables. That is a case of `sql/routine_state_remainder.py --indirect`, which is listed as open.

**Test.** `sql/routine_state_remainder.py`.

**Cost.** Three refusals. `CREATE TABLE AS` pays for the follower's query.
