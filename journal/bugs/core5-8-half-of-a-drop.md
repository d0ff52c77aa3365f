# core5-8: a transaction saw one of two partitions that one DROP named

- **Found by:** A model tester of the core.
- **Symptom:** In READ COMMITTED, a transaction that had used the table counted 50 rows instead of 60 or 40.
- **Cause:** Such a transaction does not wait for a drop (gateway3-1). One shard had applied it, and another reader delayed it on the second.
- **Fix:** A statement that can match several lost partitions runs if its transaction delays all of their drops, waits if it delays none, and otherwise
  gets `40001`.
- **Cost:** That also applies to the partitions of separate `DROP` statements, and the wait can form the cycle of gateway3-1.
- **Test:** `TransactionIsolationTest.readsAllPartitionsOfADropOrNone`.

**Replaced** with the [vote before a drop](../drop-vote.md): every statement that can match a pending drop waits for it.
