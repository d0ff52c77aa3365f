# A revert drops a partition's own index or constraint

Open. On an adopted table whose partition has `CREATE INDEX my_local ON e_1 (v)`, `alter --retain 1h -c 'CREATE INDEX ON e (v)'` attaches
`my_local` instead of building an index. The inverse DDL drops the parent's index, and `my_local` with it. A unique index and a `CHECK`
constraint of the same name are lost likewise. The rehearsal does not see this, because its copy of the table has no partitions.
