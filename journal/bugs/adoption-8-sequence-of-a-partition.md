# adoption-8: a sequence that a partition owned was moved away or dropped

- **Found by:** A model tester of adoption.
- **Symptom:** `nextval` got 42P01 after a copy. The cleanup dropped the sequence, or was BLOCKED if a default used it.
- **Cause:** Only the parent's sequences were transferred, so this one moved to the retired namespace with its
  partition.
- **Fix:** `RenameSwap` passes each `PartitionSequence` to the same column of the new partition.
- **Test:** `SwapSafetyTest.sequencesOfAPartitionFollowItsColumns`, and the case adoption-8.
- **Cost:** One catalog query in the swap of an adopted table.
