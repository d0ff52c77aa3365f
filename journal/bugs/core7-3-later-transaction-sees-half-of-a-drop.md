# core7-3: a transaction that begins during a DROP sees one of its two partitions

- **Found by:** A model tester of the core.
- **Symptom:** A reader delays `DROP TABLE p1, p2` on the shard of `p2`. Another transaction then begins, reads a third partition, and counts
  50 rows instead of 60 or 40.
- **Cause:** A transaction that has used the table does not wait for a drop (gateway3-1). The fix of core5-8 compares only the partitions that
  were dropped after that first use.
- **Rejected on paper; no code was tried:** Making such a transaction wait for every drop that it does not delay brings back the 30 s cycle of
  gateway3-1, also for drops of one partition. A gateway cannot limit the wait to a `DROP` of several partitions, because it reads only the
  pending drop records, and that of `p1` is already confirmed. A fix needs the number of a statement's partitions in `DropRecord`.
- **Test:** `TransactionIsolationTest.readsAllPartitionsOfADropOrNoneInALaterTransaction`.

**Fixed** with the [vote before a drop](../drop-vote.md): a recorded drop ends promptly, so every statement that can match it waits.
