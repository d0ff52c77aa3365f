# One catalog version, checked per table

**Problem.** A shard had one servable and one minimum catalog version. While it created 365 partitions of one
table, a statement on any table that carried the new version waited. Dropping a partition made older versions
stale for all tables, which is a 40001 for a write on several shards inside a transaction.

| Option | Against it |
|---|---|
| A partition version per table in the metadata and on the link | Changes the log, snapshot and link formats, with a rolling upgrade for each. Not built. |
| Derive it on the shard, by comparing each table's local partitions between catalog reads | Chosen. No format changes; after a restart the stored minimum applies to all tables. |

The first sketch compared the new partitions with the applied ones. That is unsafe: after a create and a drop the
lists are equal again while the reconciler is still creating the partition, which could then accept a row after
its drop was acknowledged. `CatalogVersions` remembers the version of the last difference instead.

A new table makes an old catalog stale on shard 0 only for SQL text that contains its name.

**Backups** required an unchanged catalog version from before the locks until after the snapshots, so frequent
partition DDL could fail all ten attempts. They now contain the partitions that the snapshots have. A partition
that was attached after the lock is locked late, and its `relfilenode` proves that no `TRUNCATE` came between.

Every shard still stores each catalog version once, because a recovery of the metadata reads it. No client waits
for that write.

## Thousands of new partitions

A shard serves a catalog version only after it has created all of the table's partitions, at about 15 ms each. With
10,000 partitions on 3 shards, `CREATE` returned after its 10 s timeout, and a writer of an old partition waited 33 s
and got 40001.

| Option | Against it |
|---|---|
| Submit the partitions in small commands | A failure would leave a part of the transaction |
| Serve the new version early, and repeat a statement that misses its partition | `COPY` cannot be repeated, and a backend with a stale partition list would omit rows |
| The gateway first tries its previous catalog | Chosen. Shards already serve gateways that have not read the new one. |

A catalog query carried the schema versions of all tables, so one BLOCKED swap stopped it. A query that restricts its views
by table name now carries only those tables. One on the OID-based system tables still needs all.
