# An agent drops a partition because the catalog lacks it

**Found by** a model tester of adoption.

**Symptom.** After the failover of an adopted server (adoption-3), or a restore of the cluster's directory (adoption-4), the agent
dropped a partition with 1,000 rows.

**Cause.** `CatalogReconciler` dropped every recorded partition that the catalog lacked, whatever the reason. It ignored a catalog
that was older than its own.

**Fix.** Only a `DropRecord` with the id and name deletes rows. Without one, an adopted server keeps the relation, and its agent
adds it to the catalog again; on Lockstep's own servers a relation with rows is BLOCKED. The metadata keeps the last 1,000
records, so that an older copy of a shard repeats its drops. An agent whose server has a newer catalog than the metadata returns
to the metadata's and follows the differences as direct DDL, or refuses to attach if a schema change is missing
(`RestoredMetadataCheck`).

**Test.** `adoption/failover_drops_reattached_partition.py`, `adoption/restored_cluster_drops_partitions.py`,
`UnreplicatedShardTest`.

**Cost.** A BLOCKED relation stops its table on that shard. A drop that 0.2.0 recorded but did not apply can need the operator
after the upgrade.
