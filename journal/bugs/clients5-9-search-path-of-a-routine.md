# clients5-9: the local `search_path` of a routine held on one shard

- **Found by:** A model tester of the clients.
- **Symptom:** On adopted servers, after `SELECT enter_tenant()`, one transaction stored the days of shard 0 in `tenant.events` and the others in `public.events`.
- **Cause:** `RoutineStateFollower` skipped `search_path`, because a shard's value also has the namespaces of the sharded tables.
- **Fix:** It removes those namespaces, and adopts the path if it then differs from the client's.
- **Second fix (gateway6-5, a model tester of the gateway):** A routine that assigned the client's own path removed the namespaces, so sharded tables
  got 42P01. That now counts as a change.
- **Remainder:** On Lockstep's own servers, the local path of a `DO` or `CALL` ends with that statement, on all shards alike. The agent runs it
  without those namespaces, and assigns the path again before the follower can read it. `--indirect` shows that.
- **Test:** `sql/adopted_types_and_sequences.py`, `sql/routine_state_remainder.py`.
- **Cost:** None.
