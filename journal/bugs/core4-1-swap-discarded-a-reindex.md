# core4-1: the swap of a copy or move discarded a REINDEX

- **Found by:** A model tester of the core.
- **Symptom:** After the function of an index was replaced and the table reindexed during a change, lookups missed rows and returned wrong ones.
- **Cause:** `REINDEX` rebuilt only the live indexes. Those of the copy had entries of the old body.
- **Fix:** A gateway refuses `REINDEX` with 55006 while the table is copied or moved. A copy of an adopted table records the files of the indexes
  that call a user-defined function. A direct rebuild of one aborts the change, or after the vote starts a second copy.
- **Rejected:** Asserting the hashes of index functions, like those of conversions. It would fail writes between the vote and the swap, and
  abort a copy for a replacement that computes the same values.
- **Regression (replication4-1):** The check also covered detached partitions and reused index names, so an archiving job aborted the copy. A model
  tester of replication showed it. Only today's function indexes are compared now (`rebuiltIndexOfADetachedPartitionDoesNotFailTheCopy`).
- **Tests:** `DirectDdlTest.swapKeepsNoIndexEntriesOfAReplacedFunction`, and the `REINDEX` during a change in `SchemaStatementTest`.
- **Stored damage:** Not detected; the changelog says what to rebuild.
- **Cost:** That refusal, one metadata query for each `REINDEX`, and the work table `function_indexes`, which an earlier release ignores.
