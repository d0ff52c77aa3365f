# core7-2: a replaced routine ran its old body on the new schema

- **Found by:** A model tester of the core.
- **Symptom:** During `BEGIN; CREATE OR REPLACE FUNCTION …; ALTER TABLE … USING amount * 10; COMMIT`, a trigger stored values in the old unit, and
  queries applied the old function to converted rows. After a `RENAME`, inserts got `42703`.
- **Cause:** The routines belong to the prepared transaction, which commits once no shard serves the old schema. A shard that had swapped served the
  table meanwhile, and only statements without a sharded table waited.
- **Fix:** A statement, including an `INSERT`, waits for the transaction of the change that created its table's schema version (`PrecedingCommits`).
  Under a barrier it is repeated instead, and a batch returns it to a session. The shard resolves the transaction without its gateway.
- **Rejected on paper:** Committing at the swap runs the new body for a shard's last statements on the old schema. Making those statements wait too
  could delay the swap for which the commit waits.
- **Cost:** After a migration with other writes, the changed table pauses on the written shards until the slowest shard has swapped, or for the 2.2 s
  of the serving leases if one is down or blocked. Without a quorum, the pause includes the metadata client's timeout. Other tables do not wait.
- **Limits, from reading the code:** Only the last group of DDL commits with the routines, so the change of an earlier group runs the old bodies
  until then. Stored values cannot be identified afterwards.
- **Test:** `TransactionIsolationTest.runsTheRoutinesThatAMigrationReplacesOnItsNewSchema`.
