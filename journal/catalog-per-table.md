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
