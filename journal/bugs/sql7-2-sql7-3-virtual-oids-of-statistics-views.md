# sql7-2, -3: uses of the virtual OIDs of statistics views (partly open)

A model tester of the fix of [clients7-2](clients7-2-oids-of-statistics-views.md) found these. The tests are in `CatalogDifferentialTest`.

- **Symptoms of -2, a regression of that fix:** `relid::regclass` became `text`, so `::oid` got `22P02`, a join `42883` and a `UNION` `42804`, and
  `ORDER BY` sorted by name. `WHERE relid = 't'::regclass` refused other functions with `0A000`.
- **Cause:** The cast was replaced by the relation's name in every query, and any `regclass` made the query count as one on other shards' partitions.
- **Fix:** The cast stays if `::oid` follows, or if the query needs no other shard's partitions. The cast of a string constant does not count
  (`keepsTheTypeOfARelationOfAStatisticsView`).
- **Open, -2:** In other queries, the output column `relid::regclass` remains `text`. This is kept because the old bug was worse: the cast printed a
  number or another relation's name, without an error. Join and sort by `relid`. `joinsByTheRegclassOfAStatisticsView` is expected to fail.
- **Open, -3, not attempted:** `pg_partition_root` is NULL for another shard's partition, because it receives a virtual OID. For `relid` it had
  worked only where the shards' OIDs happened to be equal. Query `pg_inherits`. `findsTheRootOfEachPartition` is expected to fail.
- **Cost:** None.

**Later:** `pg_partition_root` resolves a virtual OID, which closes sql7-3. See [wrong answers by cause](../wrong-answers.md).
