# adoption-14: sequences of an adopted table that other tables use

- **Found by** a model tester of adoption. For its `setval` case, see [moves-8](moves-8-repeated-ids.md).
- **Symptom:** after a copy, another table whose default used the identity sequence got `2200H` for every insert.
- **Cause:** the swap replaces an identity sequence and exhausts the old one. Its dependents were not checked.
- **Fix:** such a default is an obstacle to a copy (`0A000`).
- **Remainder:** the swap terminated a transaction that had used only the serial sequence, through another table. Moving the sequence needs a
  lock that conflicts with `nextval`, and the vote watched only the table's locks. It now waits for long transactions on the table's sequences.
- **Limit:** such a transaction is still terminated if it becomes long only after the vote, or if such transactions keep overlapping. Waiting in
  the swap would keep the table unavailable for as long as that transaction.
- **Tests:** `adoption/shared_sequences.py`, `SwapSafetyTest.voteWaitsForALongTransactionThatUsesOnlyTheSerialSequence`.
- **Cost:** the vote waits, while writes are mirrored. One query of `pg_locks` for each sequence and sample.
