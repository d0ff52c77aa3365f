# A revert drops a partition's own index or constraint

On an adopted table whose partition has `CREATE INDEX my_local ON e_1 (v)`, `alter --retain 1h -c 'CREATE INDEX ON e (v)'` attached
`my_local` instead of building an index. The inverse DDL dropped the parent's index, and `my_local` with it. A unique index and a `CHECK`
constraint of the same name were lost likewise. The rehearsal does not see this, because its copy of the table has no partitions.

PostgreSQL cannot detach an index, and an adopted table cannot keep its old tables. Each shard now applies the change to an empty copy of the
partitions that have their own objects, and refuses the retention if one gets attached. `PartitionObjectCheckTest` has the tests.
