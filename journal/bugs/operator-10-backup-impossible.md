# Ordinary tables made every backup fail (operator-10, operator-11)

- **Found by** a model tester of the operator's tools.
- **Symptom:** `backup` exited with 2 if an unpartitioned table had `FORCE ROW LEVEL SECURITY` (operator-10), or a generated column
  read an enum or `citext` column (operator-11).
- **Cause:** `pg_dump` ran as a role that is subject to policies. A column of a user-defined type was created as `text` and then
  converted, a remnant of the time when `CREATE TABLE` refused such types.
- **Fix:** `lockstep_agent` has `BYPASSRLS`, which no client's role inherits. Columns are created with their types.
- **Tests:** `testing/reproducers/operator/backup_fails_with_{forced_row_security,generated_column_on_enum}.py`.
- **Cost:** none.
