# clients4-6: a result named its table by the OID on its own shard

- **Found by:** A model tester of the clients.
- **Symptom:** For a row outside shard 0, pgjdbc's `getTableName` was empty or another table, `isNullable` was wrong, and `updateRow` got 42601.
- **Cause:** The driver looks the OID of the row description up in the catalog, which shard 0 answers.
- **Fix:** `ColumnOrigins` maps each shard's table OID and column number to those of shard 0, by column name. A read starts the load in the
  background, once per schema version and shard, and refreshes it every 30 s. A column without an entry gets the OID 0, which means no table.
- **Rejected:** Translating each OID on demand, as for types, makes reads stall while shard 0 is hung. A virtual OID would need rewritten catalog queries.
- **Cost:** The first reads of a schema version on a shard wait for two queries, at most 500 ms. So does the first after five idle minutes.
- **Limits:** A result has no table if that load is late, if the query names a partition outside shard 0, or for `RETURNING` before any read.
  After shard 0 has lost its data, entries are outdated until the next read refreshes them.
- **Test:** `SchemaStatementTest.describesTheTableOfAResultColumnOnEveryShard`. It replaces an expected failure in `CatalogDifferentialTest`.
