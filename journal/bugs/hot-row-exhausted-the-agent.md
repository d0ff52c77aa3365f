# The updates of one row exhausted the agent's heap

- **Found by:** A model tester, with 6 million updates of one row during a copy.
- **Cause:** The filter of a batch lists the `ctid` of each log entry, and all entries of a key must share a transaction. A round also kept
  the filter of every rejected batch.
- **Fix:** Keys with over 20,000 entries share one batch whose filter is a subquery. All batches import one snapshot, so it selects the same
  entries each time, and PostgreSQL can spill its sort. A round keeps only the indexes of rejected batches, and fetches their filters again.
- **Rejected on paper:** A predicate for each hot key scans the unindexed log once per key. Dividing a key among batches makes them update one
  shadow row from one snapshot. Deleting redundant entries first must preserve the locations and row counts that a changed key needs.
- **Cost:** One more aggregation of a backlog of over 20,000 entries. The hot keys' transaction is as long as their entries are many.
- **Test:** `ReplayBoundsTest.statementsDoNotGrowWithTheUpdatesOfOneRow`.
