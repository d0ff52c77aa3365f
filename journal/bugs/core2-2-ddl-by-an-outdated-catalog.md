# A gateway without the metadata acknowledges DDL without an effect

**Found by** a model tester of the core.

**Symptom.** Through a gateway that was cut off from the metadata, `DROP … IF EXISTS` and `CREATE TABLE IF NOT EXISTS` succeeded
and did nothing, and an unpartitioned table took the name of a partition.

**Cause.** `SchemaExecutor` ignored a failed read of the catalog, and decided from the cached one which names exist.

**Fix.** Table and index DDL repeats that read for 30 s, and then gets 40001. The fix of history-8 refuses the duplicate name.

**Test.** `core2/isolated_gateway_acknowledges_ddl.py`.

**Cost.** ALTER, DROP and index DDL on unpartitioned tables need a metadata quorum too.
