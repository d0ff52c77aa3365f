# adoption-6: a view returned another column after a copy

- **Found by:** A model tester of adoption.
- **Symptom:** After a change that dropped an unused column and added one, `sum(fee)` was the sum of `tax`.
- **Cause:** The view was deparsed with a positional alias list for the old columns, and defined on the new table.
- **Fix:** `DependentObject.readForShadow` gives the live table the new column list in a savepoint, and deparses there.
- **Test:** The case adoption-6.
- **Cost:** If the table has a view and the change adds or drops a column, the swap runs one more ALTER TABLE, which
  reads no row.
