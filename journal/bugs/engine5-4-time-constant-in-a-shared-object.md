# engine5-4: `DEFAULT 'now'` of a routine or domain differed between shards

- **Found by:** A model tester of the engine.
- **Symptom:** One `SELECT get_time()` returned three values, and `verify` exited with 1.
- **Cause:** Each shard resolves the constant with its own clock when it parses the DDL.
- **Fix:** After DDL with such a keyword in a string, the gateway compares the definitions of shards 0 and 1, and refuses a new difference with 0A000.
  `verify` names the routines that are already stored.
- **Limit:** A date such as `'today'` is accepted if both shards agree, so a third shard can differ if the DDL runs at midnight.
- **Test:** `AdministrationTest.refusesATimeConstantThatDiffersBetweenShards`.
- **Cost:** The refusal, and two catalog queries for such DDL.
