# adoption-14: sequences of an adopted table that other tables use

- **Found by** a model tester of adoption. For its `setval` case, see [moves-8](moves-8-repeated-ids.md).
- **Symptom:** after a copy, another table whose default used the identity sequence got `2200H` for every insert.
- **Cause:** the swap replaces an identity sequence and exhausts the old one. Its dependents were not checked.
- **Fix:** such a default is an obstacle to a copy (`0A000`).
- **Still open:** the swap terminates a transaction that has used only the serial sequence, through another table (`--terminate`). Moving the sequence needs a lock
  that conflicts with `nextval`. Waiting instead would keep the table unavailable for as long as that transaction; it was not built.
- **Test:** `adoption/shared_sequences.py`.
- **Cost:** none.
