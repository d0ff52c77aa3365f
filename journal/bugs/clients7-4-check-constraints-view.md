# clients7-4: `information_schema.check_constraints` omitted sharded tables

- **Found by:** A model tester of the clients.
- **Symptom:** The view had no row for a constraint that `table_constraints` lists.
- **Cause:** It shows a table only to its owner, which is no login for a sharded table.
- **Fix:** `CatalogView` adds the `CHECK` constraints, as it does for `constraint_column_usage` (`listsTheCheckConstraintsOfAShardedTable`
  in `CatalogDifferentialTest`).
- **Open, not attempted:** The rows for `NOT NULL`, whose names contain each shard's OIDs before PostgreSQL 18, and the views
  `column_udt_usage` and `column_column_usage`. Each needs a copy of a definition that differs between versions.
  `listsTheNotNullConstraintsOfAShardedTable` is expected to fail. `information_schema.columns` has these facts.
- **Limit:** The view has one row for each constraint, as in PostgreSQL 15. PostgreSQL 18 repeats it for each partition.

**Closed later:** a refusal of these views broke programs of the previous release. `InformationSchema` now gives them the rows of all shards
(`listsTheCheckAndNotNullConstraintsOfAllShards`, `listsThePartitionsOfAllShards`). See [wrong answers by cause](../wrong-answers.md).
