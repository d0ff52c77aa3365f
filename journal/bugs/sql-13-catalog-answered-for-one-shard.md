# Catalog queries answered for one shard

**Found by** a model tester of SQL; the last two rows by a review.

| Symptom | Cause | Fix |
|---|---|---|
| `reltuples` of a table was that of shard 0 | Each shard analyzes its own parent | `RowEstimates` sums them |
| `relkind <> 'r'` omitted other shards' indexes | Any kind constant counted as a restriction | Only `=` and `IN` do |
| A self-join of `pg_class` omitted partitions | A name condition restricted every alias | Only an alias that is joined by OID |
| The table `events_1_api_key` did not exist | Its name was taken for an index of `events_1` | Shard 0 is asked first |
| `constraint_column_usage` had no rows | The view requires ownership | The rows are added for `operator` |
| `ANALYZE`, `'events'::regclass` and such a parameter ignored the search path | Only queries and DDL were qualified | `SearchPathResolver` qualifies them |
| A large object was created on its row's shard, where no other statement finds it | The call ran there | Refused |

**Second fix.** `pg_stats` omitted the partitions of other shards. It is now read like the other views. JSON cannot fill an `anyarray`
column, so those have type `text[]` (`StatisticsColumns`). The gateway buffers the rows, so it refuses the arrays of over 100 remote partitions.

**Remainder.** The `pg_stats` rows of the sharded table itself describe shard 0: PostgreSQL computes them from one sample, and the shards' distinct
counts and histograms do not determine them. `QueryDifferentialTest.listsTheStatisticsOfAllPartitions` expects that failure.
Internal schemas show in `pg_proc`, `current_schemas` and `TG_TABLE_SCHEMA`.

**Cost.** `reltuples` of a table needs its shards, and a name like a partition's index needs shard 0. One refusal.

**Test.** `sql/catalog_omits_other_shards.py`, `QueryDifferentialTest.resolvesARegclassParameterByTheSearchPath`.

**Closed later:** the statistics of the table itself are a documented difference. See [wrong answers by cause](../wrong-answers.md).
