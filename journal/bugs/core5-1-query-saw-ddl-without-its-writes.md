# core5-1: one query saw a transaction's DDL, but not its writes

- **Found by:** A model tester of the core.
- **Symptom:** During `BEGIN; INSERT INTO rollups …; DROP TABLE events_2; COMMIT`, a query of both tables saw neither copy of the rows. After
  `UPDATE settings …; ALTER TABLE … USING …`, a join saw the converted rows with the old setting.
- **Cause:** A shard waits for the prepared writes of a transaction with DDL only before a statement that names no sharded table.
- **Fix:** Before a statement on several tables, `MigrationWrites` sends such a statement, once per catalog version and shard. A statement on several
  tables that can match a partition with a pending drop waits for that drop, also if it does not read its shard.
- **Rejected:** Waiting in the shard before every statement stalls all reads of shard 0 until the slowest shard has swapped. Committing the writes
  while the drop waits shows both copies to the reader that delays it, so nothing is sent while a drop is pending.
- **Cost:** One more round trip, on shard 0 after a catalog change, and on each shard after a drop. A join now waits for a drop on an unavailable shard.
- **Limits, from reading the code:** The window remains between two statements of which the second names only one sharded table, for a transaction
  that has already used the partition's table, and while an unrelated drop is pending.
  `TransactionIsolationTest.readsTheWritesOfADropInATransactionThatHasUsedTheTable` shows the second. The others have no test.
- **Tests:** `TransactionIsolationTest.readsADropTogetherWithTheWritesOfItsTransaction`, `readsAChangeTogetherWithTheWritesOfItsTransaction`.

## Found in this fix by a model tester of the gateway

- **gateway6-6, fixed:** A routine read the unpartitioned table. A call of a user's routine now counts as a second table. The change's test has the case.
- **gateway6-8, narrowed:** The extra statement also waits for unrelated commits in doubt, so the first join after any catalog change stalled during a
  fault. It is now sent only to shard 0 for unpartitioned tables and routines, and to other shards after a drop in a joined table.
  `TransactionIsolationTest.joinsAfterADropWhileACommitOfAnotherTableIsInDoubt` shows the latter.
  Shard 0 decides each commit that includes it, so only a transaction with DDL can be in doubt there.
- **gateway6-7, open:** One `DROP` names two partitions, and a reader delays one. A query then sees the other as dropped, without the transaction's
  writes. Committing them would show both copies to that reader, and waiting for every pending drop would stall each join during a retention job.
  `TransactionIsolationTest.readsTheWritesOfADropThatWaitsForAnotherPartition`.

**gateway6-7, gateway6-8 and the windows of a pending drop were later fixed** with the [vote before a drop](../drop-vote.md). A shard now waits for the prepared writes
of an accepted catalog request before it reads their tables, so the gateway sends no extra statement after a drop.

## The same window in batches

- **Found by:** A model tester of the vote.
- **Symptom:** After a client had seen a partition as dropped, its `SELECT` or `UPDATE` by primary key missed the rows that the drop's transaction had
  written on one shard. The window lasted until every shard had applied the drop.
- **Cause:** Only sessions had the wait above. A batch checked only for prepared transactions that had written several shards.
- **Fix:** `Batch` returns its reads and updates to sessions while a transaction with a catalog request is prepared on one of its tables.
- **Test:** `TransactionIsolationTest.findsTheWritesOfAVisibleDropByKey`.
