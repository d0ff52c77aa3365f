# clients4-3: a queued `ALTER DEFAULT PRIVILEGES` followed a later `CREATE TABLE`

- **Found by:** A model tester of the clients.
- **Symptom:** `reader` could read a table that was created after the default `REVOKE`.
- **Cause:** The statement waited for COMMIT behind a new type. It names no object, so `DdlOrder` saw no conflict.
- **Fix:** While it waits, a statement that may create a relation or schema gets `0A000`. Its command tag is complete now.
- **Test:** `SchemaStatementTest.refusesAStatementThatWouldMissShardedDdl`, case `late_privilege`, and `tagsQueuedDefaultPrivileges`.
- **Cost:** The refusal.
