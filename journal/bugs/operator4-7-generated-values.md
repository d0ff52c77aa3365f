# operator4-7: a restore computed stored generated values again

- **Found by:** A model tester of the operator's tools.
- **Symptom:** After its function had been replaced, a stored 19 was restored as 21.
- **Cause:** Like pg_dump, a backup omitted generated columns.
- **Fix:** A backup has the values. PostgreSQL accepts none for such a column, so a superuser's function clears `attgenerated` and sets it
  again in the transaction that loads the rows. An unpartitioned table with such a column gets its own file.
- **Rejected:** Failing the backup, as a move does. That leaves the operator without any backup until every row is updated.
- **Stored damage:** An older backup lacks the values, so its restore still computes them.
- **Test:** `operator2/restore_recomputes_generated_column.py`. `BackupTest.restoresAStoredGeneratedValueOfFormatVersion3` restores
  such an older backup, and is expected to fail.
- **Cost:** Backup format version 4, which 0.2.0 cannot restore. A backup has the rows of those unpartitioned tables twice.
