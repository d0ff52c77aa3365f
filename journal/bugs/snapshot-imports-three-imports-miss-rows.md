# snapshot-imports: a snapshot that is imported three times misses rows (open)

- **Found by:** A review of the [drain](../adopted-snapshots.md).
- **Symptom:** On an adopted server, an old snapshot that passes through three `SET TRANSACTION SNAPSHOT` during a migration misses rows after the swap.
- **Cause:** The migration's open transaction gives every snapshot the same `backend_xmin`, so the drain awaits three generations of transactions instead.
- **Attempt:** Unlimited generations. The test then passed. But beside two ordinary overlapping REPEATABLE READ transactions the drain had not ended
  after 200 polls, against 9 before, so such a migration would abort after an hour. It was undone.
- **Why no drain can do both:** A chain of importers and a chain of unrelated overlapping transactions have the same locks and `backend_xmin`. They differ
  only in one statement, which can run between two polls, and in the directory `pg_snapshots`, which the agent's role cannot list. A drain that ends
  beside the second chain therefore ends beside the first.
- **Rejected:** Committing the migration before the swap, so that later snapshots differ. Its version row would precede its schema, and the swap
  would wait for every report that began before the decision.
- **Test:** `AdoptedCutoverTest.snapshotThatIsImportedThreeTimesDuringAMigrationMissesNoRow` is expected to fail.
