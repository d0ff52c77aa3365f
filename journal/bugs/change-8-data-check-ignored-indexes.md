# change-8: --check-data missed rows that an index rejects

- **Found by:** A model tester of changes.
- **Symptom:** It reported no invalid row, and the change aborted on a failing index expression or an oversized entry.
- **Cause:** The probe had only the keys of unique indexes.
- **Fix:** The probe table also has the other indexes, and those with `INCLUDE` columns.
- **Test:** `InvalidRowTest.dataCheckListsTheRowsThatPostgresRejects`, and the case change-8.
- **Cost:** The check inserts each row into those indexes (not measured).
