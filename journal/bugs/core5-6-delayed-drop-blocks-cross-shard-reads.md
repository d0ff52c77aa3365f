# core5-6: a delayed `DROP` with writes on two shards blocks the cross-shard reads of all tables

- **Found by** a model tester of the core.
- **Symptom:** `BEGIN`, writes on two shards, `DROP TABLE` of a partition and `COMMIT`, while a reader delays the drop. A cross-shard read of any
  table waits until the drop ends, or for about 30 s, also with a shorter `statement_timeout`.
- **Cause:** the writes stay prepared until the shard has applied the drop, and a snapshot barrier waits for every prepared transaction that
  shares two shards with it.
- **Considered, not built:** committing the writes once the metadata has recorded the drop. The reader that delays it would then see both
  the writes and the dropped rows. A barrier would have to know the tables of its read.
- **Way around:** end that reader, or drop the partition in its own transaction.
- **Test:** `TransactionIsolationTest.readsAnotherTableWhileADropDelaysTheWritesOfItsTransaction`.

**Narrowed** by the [vote before a drop](../drop-vote.md), which precedes the preparation of the writes.
A reader no longer causes it, but a shard that stalls after the decision does.
`TransactionIsolationTest.readsAnotherTableWhileAStalledDropDelaysTheWritesOfItsTransaction` is expected to fail.
