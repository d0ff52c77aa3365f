# UNLOGGED relations that were not made logged (replication2-3, -5, -6)

**Found by** a model tester of the fix of protocol-7.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| replication2-6 | After a rolling upgrade, tables stayed unlogged, and the next restart emptied them. | A promotion can leave the page of a recent unlogged sequence empty. `SET LOGGED` reads it, and failed. | The conversion first gives such a sequence the file of a new one, by exchanging `relfilenode` in `pg_class`. |
| replication2-3 | `IDENTITY (UNLOGGED)` on a sharded table repeated ids after a restart. | The conversion skipped the namespaces of sharded tables. | It includes the sequences of all namespaces. |
| replication2-5 | `SET UNLOGGED` of a child and then its parent got `42P16`. | The child was logged again before PostgreSQL checked the parent. | The gateway sends `SET LOGGED` instead. Inside a routine the error remains; `TriggerTest` expects it. |

**Failed first.** `SELECT last_value` scans the empty page without an error; `pg_sequence_last_value` checks it. Skipping only the tables
of unreadable sequences still lost their rows. Every `ALTER SEQUENCE` reads the page, so none can repair it.

**Tests.** `operator/{upgrade_leaves_tables_unlogged,unlogged_identity_repeats_ids,set_unlogged_fails_with_foreign_key}.py`.

**Cost.** None.
