# operator4-7: a restore computes stored generated values again (open)

- **Found by:** A model tester of the operator's tools.
- **Symptom:** After its function had been replaced, a stored 19 was restored as 21.
- **Cause:** Like pg_dump, a backup omits generated columns.
- **Considered, not built:** PostgreSQL accepts no value for such a column, and cannot make a filled column generated without
  computing it; only an update of `pg_attribute` by a superuser would. Failing the backup, as a move does, would leave the
  operator without any backup until every row is updated.
- **Test:** `operator2/restore_recomputes_generated_column.py`, expected to fail.
