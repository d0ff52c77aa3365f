# swap2-6: a view that named a serial sequence blocked the committed swap

- **Found by:** A model tester of the fix of windows-4.
- **Symptom:** COMMITTED, and every shard BLOCKED with 42P01 for the sequence in the shadow's schema.
- **Cause:** The swap moves the sequence to the shadow, deparses the dependent objects, and moves the shadow to the live schema before
  it runs their scripts. The rehearsal's clones named the live sequence, which it does not move.
- **Fix:** A sequence that a view, policy or trigger names returns to the live schema before the deparse. A swap that is already
  blocked completes. The rehearsal redirects sequences and `regclass` constants, and so also refuses to drop the column of such a sequence.
- **Rejected:** Deparsing before the stored statements. They drop auxiliary columns, which positional aliases would count.
- **Test:** `SwapRehearsalTest.copyPreservesADependentObjectWithAmbiguousNamesOrSequences` and
  `dependentOfTheSequenceOfADroppedColumnFailsBegin`, and the case swap2-6.
- **Cost:** One catalog query in the swap of a table with dependent objects.
