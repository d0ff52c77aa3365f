# core5-2, core5-3: REPEATABLE READ joined a shard whose rows were newer than its snapshot

- **Found by:** A model tester of the core.
- **Symptoms:** A transaction that began with an `INSERT` saw half of a transfer after a move (-2). One that had read an unpartitioned table saw the rows
  that a later migration had converted, but not that migration's writes (-3).
- **Causes:** The gateway recorded the snapshot's catalog at the first read, although an `INSERT` also takes a snapshot. It compared only moves with
  that catalog, and a shard knows only the swaps since the transaction joined it.
- **Fix:** The catalog is that of the first statement that joins a shard. A change that copies the table gives `40001`, as a move does.
- **Cost:** That error can also come for a copy that committed up to 200 ms before the transaction, if the gateway had not read it yet.
- **Test:** `TransactionIsolationTest.refusesRowsThatAChangeHasCopiedSinceTheSnapshot`.
