# core5-5: a cursor on one shard skipped rows after an error

- **Found by:** A model tester of the core.
- **Symptom:** After a `FETCH` got the gateway's 53200 and `ROLLBACK TO`, the next one omitted the rest of that batch.
- **Cause:** The shard's portal had not failed, and only cross-shard cursors remembered an error.
- **Fix:** `ShardResult` remembers it too, and gives `55000`.
- **Test:** `DataPathLimitsTest.storesALargeValueAndRefusesARowLargerThanTheHeap`.
