# gateway5-1, core5-4: a REPEATABLE READ transaction read a partition's empty successor

- **Found by:** A review of the fix of [clients4-10](clients4-10-drop-precedes-open-transaction.md), as a lead, and a model tester of the core.
- **Symptom:** After the transaction had used the table, another client dropped a partition and created it again. The partition's own name
  gave 0 rows, and a scan of the table then omitted the old rows too. In PostgreSQL the `DROP` waits.
- **Cause:** A statement that names a partition skipped the check for lost partitions. That check also took a lock on the successor, which has the
  same name, as proof that the transaction still delays the drop.
- **Fix:** The name of a lost partition is checked too, and only a drop that the catalog lists as pending can be delayed. Both statements get `40001`.
- **Test:** `check_recreated_partition` in `clients2/scan_deadlocks_with_pending_drop.py`.
- **Unchanged:** A transaction that first uses the table after the drop sees the successor, as in PostgreSQL.
