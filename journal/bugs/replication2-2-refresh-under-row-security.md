# A materialized view of a table with forced row security stopped a restore

- **Found by** a model tester of the fix of operator-10, which had made such a backup possible.
- **Symptom:** `restore` exited with 2: `query would be affected by row-level security policy`.
- **Cause:** `pg_restore` refreshes the view as its owner with `row_security = off`.
- **Fix:** `--enable-row-security`. Rows are loaded before any policy applies, and the refresh sees what the original one saw.
- **Test:** `testing/reproducers/operator/restore_fails_on_view_of_forced_row_security.py`.
- **Cost:** none.
