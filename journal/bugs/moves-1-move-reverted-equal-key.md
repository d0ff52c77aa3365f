# moves-1: a move reverted an update of a key to an equal value

- **Found by:** A model tester of moves.
- **Symptom:** 'Alice' became 'alice' again, and 1.000 became 1.0.
- **Cause:** The change query took the key columns from the log entry, of which DISTINCT keeps any equal one.
- **Fix:** They come from the live row if it exists.
- **Test:** `ComputedValueTest.moveKeepsTheRepresentationOfAnUpdatedKey`, and the case moves-1.
- **Cost:** None.
