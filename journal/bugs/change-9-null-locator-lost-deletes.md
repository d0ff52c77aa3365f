# change-9: a locator that could be NULL lost deletes and updates

- **Found by:** A model tester of changes.
- **Symptom:** After a change that added a serial key and converted the old key to a nullable value, deleted rows
  returned and updated rows existed twice.
- **Cause:** The converted old key was the locator, and `=` finds no NULL.
- **Fix:** A surviving key column that has a USING expression must be NOT NULL in the new schema; otherwise planning
  refuses the change.
- **Test:** `ComputedValueTest.irreproducibleConversionIsRefused`, and the case change-9.
- **Cost:** That form needs two changes.
