# operator7-3: a sharded table named `usage` made a backup unrestorable

- **Found by:** A model tester of the operator's tools. The restore of 0.2.0 accepted that table.
- **Symptom:** `restore` exited with 2 after loading the rows, and restored no privilege, so `reader` could read a revoked table.
- **Cause:** The gateway took every identifier of a `GRANT` or `REVOKE` for a relation, also privileges, columns, roles and routines.
  `restore` sends those statements after it has created the sharded tables.
- **Fix:** Only the last name of each object after `ON` counts, and none in `ALTER DEFAULT PRIVILEGES`.
- **Tests:** `operator/round_trip_of_all_objects.py`, and `AdministrationTest.refusesAGrantOnlyIfItsObjectIsAShardedTable`.
- **Cost:** None. Existing backups restore.
