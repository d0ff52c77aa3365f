# clients7-5: an inherited constraint of another shard has the OID of its parent

- **Found by:** A model tester of the clients.
- **Symptom:** `pg_constraint.oid` repeats within one result, so a lookup or join by it gives additional rows.
- **Cause:** `CatalogTables` uses the parent's OID on purpose, so that `pg_get_constraintdef` and `obj_description` work on the local shard.
- **Not attempted:** A virtual OID would need each shard to print every inherited constraint, and would change the rows that psql and the
  drivers read for each partition. Join by `conrelid` and `conname` instead.
- **Test:** `givesEachConstraintItsOwnOid` in `CatalogDifferentialTest` is expected to fail.

**Closed later:** every constraint has a virtual OID, and that test passes. See [wrong answers by cause](../wrong-answers.md).
