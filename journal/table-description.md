# One description of a table

The clone, `verify`, adoption and the restore each had a list of the properties that they knew. Whatever a
list lacked was lost or ignored: a swap moved an index out of its tablespace, and `verify` printed OK.

`RelationDescription` starts from `to_jsonb` of each catalog row and subtracts physical state and what the
deparsed definition expresses, so a column of a later PostgreSQL is compared by default. Comparing `pg_dump`
output was rejected by reasoning: it cannot see an uncommitted clone, and adopted servers may have another
major version. A partition that is created under a NOT VALID constraint gets a validated one, so an inherited
constraint is described with its parent's validity.

The clone is compared before the change's DDL runs on it, when it must be equal. That missed a property
which a direct client set after Begin, so an adopted table's fingerprint now includes every non-local property.
An ordinary table has none, and its stored fingerprint stays valid.

## Restore

Replaying history let one table's old index name suppress another table's index. A backup now has final
statements. Version 1 has no constraint names, so each of its histories is replayed in isolation, in a
transaction that rolls back, and then takes the same path.

## Vacuum

`VACUUM (FREEZE)` and `ANALYZE` precede the commit that ends INDEXING, so they need no new checkpoint format.
The first attempt left 0% of three small partitions all-visible, and 98% of one large one. The copy commits
asynchronously, and a row counts as all-visible only once its commit is flushed. One local commit before the
vacuum gave 100%. A partition of up to 1 MiB is vacuumed after its checkpoint, so a resumed build vacuums those with `relallvisible = 0`.
The cost of these steps has not been measured.

## Disk estimate

A 2 MiB sample is converted and indexed, and scaled by heap blocks, because row counters are zero after a
failover. For 200,000 rows in 15.1 MB:

| Change | Old formula | Sample | Written |
|---|---|---|---|
| A uuid, a stored column and a UNIQUE constraint | 15.1 MB | 33.0 MB | 33.3 MB |
| Two dropped columns | 15.1 MB | 11.9 MB | 11.9 MB |
