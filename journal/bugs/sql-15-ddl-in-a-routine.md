# sql-15, sql-2: DDL in a routine reached shard 0 only

**Found by** a model tester of SQL.

**Symptom.** `DROP TYPE … CASCADE` in a procedure dropped a sharded table's column on shard 0 only. `CREATE OR REPLACE FUNCTION` in a
function, or in a `DO` block with "rollback" in a comment, made triggers and defaults store different values on each shard.

**Cause.** The gateway recognized such DDL by words in the statement. It cannot see the body of a routine, or dynamic SQL.

**Fix.** Event triggers on every shard (`NestedDdlGuard`) refuse DDL on a shared object when PostgreSQL's call stack shows a routine,
unless the gateway has marked the statement as one whose effect it compares between the shards. The words now only select that
comparison, so that a conditional `CREATE TYPE` works. `verify` names routines whose sources already differ; it already compared
columns and dependencies.

**Rejected.** Requiring the mark for top-level DDL too: an older gateway could run none during a rolling upgrade. Replaying a block's
new functions on the other shards: `pg_get_functiondef` prints the `SECURITY DEFINER` that isolation adds, which changes their grants.

**Tests.** `sql/dependency_dropped_on_one_shard.py`, `sql/routine_replaced_on_one_shard.py`, `sql/nested_ddl_forms.py`.

**Cost.** A routine can no longer create, alter, drop or grant a shared object. Until a gateway is upgraded, upgraded shards refuse
its `DO` blocks that create one. Two more round trips for each statement on a shared object.
