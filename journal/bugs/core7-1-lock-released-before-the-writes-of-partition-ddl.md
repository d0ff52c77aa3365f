# core7-1: a transaction with partition DDL released a lock before its rows were visible

- **Found by:** A model tester of the core.
- **Symptom:** `BEGIN`, a row lock on one shard, an increment on another, `CREATE TABLE … PARTITION OF` or `DROP TABLE`, `COMMIT`. The next
  holder of the lock read the old counter, and an acknowledged increment was lost. With a delayed drop, the window lasted as long as the delay.
- **Cause:** The fix of clients-1 exempts transactions with DDL, because they can stay prepared for hours. Their shards commit in parallel, and a
  statement on an unpartitioned table makes shard 0 commit alone before a drop has ended.
- **Fix:** A statement on a table that such a transaction has written asks its other shards whether it is still pending (`PartialCommits`). If one
  does not confirm that, and the metadata has accepted the request or cannot be read, the shard resolves the transaction, and the statement waits.
  A barrier that shares only one shard with the transaction does the same, and batches return their updates to a session.
- **Rejected on paper:** Waiting for every accepted request stops the written tables for as long as a reader delays a drop, and that reader may need
  them. Committing at that point shows it both copies of rolled-up rows. A notice from the gateway before the commit misses a shard's own resolution.
- **Cost:** The RPC `IsTransactionPending`; a 0.2.0 peer counts as not confirming. While the transaction is prepared, each such statement makes one call
  per peer, which takes 4 s if the peer is silent. On an adopted server, or where it wrote no sharded table, that concerns all tables of the shard.
  Without both a peer and the quorum, those statements wait, as for any commit in doubt.
- **Test:** `TransactionIsolationTest.showsTheWritesOfADelayedDropToTheNextLockHolder`.
