# sql-3, clients-3, sql-6, clients-11: settings and advisory locks held on one shard only

**Found by** model testers of SQL and clients.

**Symptom.** After `SELECT set_tenant(1)`, which sets a local value, the other shards stored NULL and returned no rows. Two clients held one
advisory lock, taken by a function or in a query on a sharded table.

**Cause.** The gateway followed only the calls in a statement's own text, and only session-level locks.

**Fix.** After a `DO`, `CALL` or call of a user's function in a transaction, `RoutineStateFollower` reads the settings that any routine's source
names, adopts those that changed, and reserves the connection if it holds a lock. A query on a sharded table can take no advisory lock.

**Failed first.** The query also followed an autocommit write, which has committed by then, so the client got 40001 for a stored row.
`sql/repeated_parameter_key.py` showed that.

It then deparsed every SQL-standard body, which locks that body's tables, so any call waited for DDL on unrelated ones (swap2-3, found by a
model tester of this fix; `swap2/routine_call_locks_unrelated_tables.py`). Only a body that calls `set_config` is deparsed now. An autocommit call
adopts no setting, because a value over the limit of 4,096 characters failed it (swap2-5; `swap2/large_routine_setting_fails_call.py`).

**Second fix.** PostgreSQL does not list custom settings, so a computed name was missed. So was state from a statement on
another shard, and a lock of a committing procedure. `RoutineEffects` looks up the routines that a statement calls by name, and their
callees, and examines their tokens. `RoutineStateGuard` has the follower run after them, or refuses: a lock in a statement on a sharded table,
a setting in one on several shards, a sharded table after a computed name, and a committing routine that takes a session lock and releases none.

**Failed attempt: triggers.** That fix first covered triggers and dynamic SQL too, with patterns over the source of all routines. A model tester
of the gateway found three regressions:

- gateway4-1: a trigger with an advisory lock made its sharded table unwritable, even by statements that did not fire it. Text in a `RAISE` message,
  and a setting that the routine's `SET` clause restores, caused refusals.
- gateway4-2: each transaction's first write scanned all routines once per table with such a trigger. An `INSERT` took 230 ms instead of 10 ms.
- gateway4-5: a routine of the same name in another schema caused a refusal.

An unwritable table is worse than the bug, so triggers and strings are no longer examined.

The query first carried the catalog version. The access check of adopted servers then refused it in `AdoptedRoutineTest`. Without it, the query
must not take a REPEATABLE READ snapshot, which the agent would not compare with later swaps.

**Still open.** A routine that is reached only through a trigger, dynamic SQL, view, default, constraint, policy, operator, cast or another routine's own
`search_path` is not examined. `sql/routine_state_remainder.py --indirect` is listed as open.
`QueryDifferentialTest.followsTheSettingOfAView` is expected to fail. Examining every read of
an unpartitioned relation would add a round trip to each.

**Tests.** `sql/routine_local_setting.py`, `clients/routine_session_state.py`, `sql/advisory_lock_per_shard.py`, `sql/routine_state_remainder.py`.

**Cost.** Four refusals. A statement that calls a routine costs one indexed catalog query per nesting level, cached for the transaction.
The follower's query, which scans the routines, runs after each call on shard 0 that has not committed yet, and elsewhere if the routine can change
the state. Not measured.

**Later:** Lockstep's own servers deny advisory locks outside shard 0 by privilege. See [wrong answers by cause](../wrong-answers.md).
