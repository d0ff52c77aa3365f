# clients7-2: the statistics views had the real OIDs of other shards

- **Found by:** A model tester of the clients.
- **Symptom:** `pg_relation_size(relid)` over `pg_stat_user_tables` was NULL, or another partition's size. Joins on `relid` or `indexrelid`
  lost partitions, so drizzle-kit took primary keys for plain indexes.
- **Cause:** `CatalogView` copied the rows of other shards unchanged, while `pg_class` and `pg_index` have virtual OIDs.
- **Fix:** Each shard replaces both columns by the virtual OIDs. A query that can pass them to a function or to `regclass` reads the
  partitions' details, as a query on `pg_class` does.
- **Test:** `resolvesTheOidsOfStatisticsViews` in `CatalogDifferentialTest`.
- **Cost:** Such a query needs one more round trip to each shard, and has the restrictions on functions of `pg_class`. A printed
  `relid::regclass` has type `text`, like `indexrelid::regclass`.
