# gaps7-3: a transaction that delays a drop already lacks the partition

- **Found by:** A model tester of the core.
- **Symptom:** A transaction has read a partition, so its `DROP` waits. The transaction then gets 42P01 for the partition's name, and 23514 for a row
  with its key. In PostgreSQL both succeed, and a query of the parent gets 40001 here. Nothing is written.
- **Cause:** The drop is in the catalog before it waits, and each statement is routed by the newest catalog. `LostPartitions` checks only the
  filters of relations that this catalog has.
- **Not attempted:** Success needs a catalog per transaction. With 40001 instead, the retry would follow the drop and get the same two errors.
- **Way around:** Drop a partition once no client names or writes it.
- **Test:** `TransactionIsolationTest.usesAPartitionOrGetsARetryableErrorWhileDelayingItsDrop`.

**Narrowed** by the [vote before a drop](../drop-vote.md): the partition stays in the catalog while the drop waits. The test is now `usesAPartitionWhileDelayingItsDrop`.
A transaction that locks the partition after the vote's first sample still gets both errors, until the drop terminates it.
`TransactionIsolationTest.usesAPartitionOrGetsARetryableErrorAfterLockingItSinceTheVote` is expected to fail.
