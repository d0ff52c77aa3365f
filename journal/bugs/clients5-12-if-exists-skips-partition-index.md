# clients5-12: `IF EXISTS` skips the index of a partition outside shard 0

- **Found by:** A model tester of the clients, in a comparison with PostgreSQL.
- **Symptom:** `ALTER INDEX IF EXISTS events_1_pkey RENAME …` succeeds and does nothing. So does `DROP INDEX IF EXISTS`, which PostgreSQL refuses for such an index.
- **Cause:** The catalog names only the parent's indexes. DDL on any other name runs on shard 0, which lacks the index.
- **Considered, not built:** Refusing names that start with a partition's name would also refuse indexes that do not exist, for which migrations
  use `IF EXISTS`. A lookup would make every such statement depend on all shards.
- **Way around:** Name the parent's index.
- **Test:** `SchemaStatementTest.renamesOrRefusesAnExistingIndexOfAPartition` is expected to fail.

**Closed later:** it gets 0A000 after a lookup on the shards that can have the name (`refusesDdlOnAnExistingIndexOfAPartition`). See [wrong answers by cause](../wrong-answers.md).
