# engine3-2: objects kept a sequence that the swap retired

- **Found by:** A model tester of the copy. For another table's default, see [adoption-14](adoption-14-sequences-used-elsewhere.md).
- **Symptom:** A view that named only the identity sequence, or the sequence of a dropped serial column, blocked the cleanup with 2BP01.
- **Cause:** The checks searched for the dependents of the table, and not of its sequences.
- **Fix:** Both are refused with 0A000, unless the swap defines the object again.
- **Test:** `SwapRehearsalTest.dependentOfTheSequenceOfADroppedColumnFailsBegin` and
  `objectThatWouldKeepTheRetiredIdentitySequenceFailsBegin`.
- **Cost:** None.

**Regression.** The first form of this fix refused to copy a partitioned table with a `CHECK` constraint. It took every relation that depends
internally on the table for an identity sequence, and a partitioned table depends on its own key. `BackupTest` and three reproducers found it.
