# gateway4-4: `statement_timeout` cancelled the deferred triggers of a COMMIT

- **Found by:** A model tester of the gateway.
- **Symptom:** A COMMIT got 57014, where PostgreSQL disables the timeout before it commits.
- **Cause:** A shard runs the deferred checks as a statement of their own, so that they can be cancelled.
- **Fix:** That statement has no timeout. Shared batches still have their `lock_timeout`.
- **Test:** `ShardIsolationTest.exemptsDeferredTriggersFromTheStatementTimeout`.
- **Cost:** None measured.
