# One catalog from many shards

**Problem.** Shard 0's catalog has only its own partitions, keeps each table in an internal namespace,
and during a change also holds the uncommitted shadow. Tools must see one committed schema in `public`.

| Option | Against it |
|---|---|
| Keep an empty copy of every partition on shard 0 | Each change would run DDL on 2,000 partitions on one shard, instead of about 17 per shard. |
| Always collect the catalogs of all shards | Every driver type lookup would cost 120 queries and fail while any shard is down. |
| Replace each catalog relation by a subquery, and fetch only what the query can see | Needs rules for what a query can see. Chosen. |

The first two were rejected on these counts and were not built.

- Views that use names pass each row through JSON. One regular expression then renames and hides
  namespaces in all of them, on PostgreSQL 15 and 18, without column lists.
- OIDs collide between shards, and psql sends the OID from one query in the next. A remote partition
  gets a virtual OID derived from its partition id, so a stateless gateway can route the second query.
- A remote partition's rows are its parent's rows with another name, because partitions cannot be
  altered individually.

**Wrong guess.** Extending `pg_class`, `pg_attribute`, `pg_index` and `pg_inherits` was enough for psql
but not for JDBC. `getColumns` lost the defaults of remote partitions and `getIndexInfo` their column
names, because `pg_get_expr` and `pg_get_indexdef` return NULL for an unknown OID instead of failing.
Comparing whole results with a plain PostgreSQL, while a postponed change holds shadow tables, found
both (`CatalogDifferentialTest`). Functions that are not rewritten, such as `has_table_privilege`,
still return NULL for a virtual OID.

**Second wrong guess.** "A partition's rows are its parent's" was false. The parent's `relreplident` and
`relfilenode`, and `attnum` after a dropped column, were reported for partitions, and `age(relfrozenxid)`
used the parent's invalid transaction id. `StoredColumns` now lists the columns that only the partition's
shard knows, and a query that can read one gets it from there. Copying the stored id is not enough for `age`,
because each shard has its own counter, so `RemoteCall` evaluates the whole call remotely. The cost is
availability: JDBC's `getColumns` now needs every shard that has a partition.

**Allowlist.** NULL from an unlisted function looked like an answer, so `FunctionAllowlist` now refuses such calls.
It tests the function and not the argument, because a subquery can rename an OID column. An index or constraint of
a single partition has no parent row to copy. Refusing every query that could see one would break `\di`, so its
scalar columns and definition are read from its shard. `pg_node_tree` has no input function, so the rest is refused.
