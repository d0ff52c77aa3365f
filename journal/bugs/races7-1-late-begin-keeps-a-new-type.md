# races7-1: the new type of an aborted migration remained if a shard began the change late

- **Found by:** A review of `SchemaStatementTest.dropsTheNewTypesOfAnAbortedMigration` for intermittent failures.
- **Symptom:** With one agent paused for 2 s during Begin, the type remained in 1 of 24 runs. The gateway logged "cannot drop type … because
  other objects depend on it".
- **Cause:** The fix of [early-types](early-types-commit-before-their-migration.md) polls `pg_depend` until no table uses the type. A Begin that
  has not committed is invisible there, and `DROP TYPE` then waits for its lock and sees its column.
- **Fix:** After `2BP01` the gateway waits for the cleanup again and repeats the `DROP TYPE`, up to three attempts.
- **Rejected:** Waiting until the change is FINISHED. The coordinator records that 2.2 s after the decision, whatever a slow shard does.
- **Test:** That test shows it only intermittently. A lock cannot force the order, because the abort interrupts a waiting Begin. With such
  pauses, 32 runs of its statements passed after the fix, one of them by a second attempt.
- **Cost:** Two more failing statements if another session's object really depends on the type.
