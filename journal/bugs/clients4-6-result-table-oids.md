# clients4-6: a result names its table by the OID on its own shard (open)

- **Found by:** A model tester of the clients.
- **Symptom:** For a row outside shard 0, pgjdbc's `getTableName` is empty, `isNullable` is wrong, and `updateRow` gets 42601.
- **Cause:** The driver looks the OID of the row description up in the catalog, which shard 0 answers.
- **Considered, not built:** Translating the OID as for types makes every read depend on shard 0, and stall while that is hung.
  A virtual OID for each table avoids that, but column numbers also differ between shards after a column was dropped.
- **Test:** `CatalogDifferentialTest.describesTheTableOfAResultColumnOnEveryShard`, expected to fail.
