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

**Still open.** PostgreSQL does not list custom settings, so a name that a routine computes is missed. So is state from a trigger, from a
routine in a statement that runs on another shard, and a lock from an autocommit statement that returns no rows. `sql/routine_state_remainder.py` shows it.

**Tests.** `sql/routine_local_setting.py`, `clients/routine_session_state.py`, `sql/advisory_lock_per_shard.py`.

**Cost.** One more round trip, with a scan of the user's routines, for each such statement. Not measured.
