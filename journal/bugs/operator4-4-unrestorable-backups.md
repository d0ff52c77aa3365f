# Two more verified backups could not be restored (operator4-4, operator4-5)

**Found by** a model tester of the operator's tools.

| Id | Cause | Fix |
|---|---|---|
| operator4-4 | pg_dump prints a stored `regclass` of a sharded table with its internal namespace, which the target lacks while it loads unpartitioned rows. | `backup` fails and names the column. Such a value also dangles after the table's next copy. |
| operator4-5 | Without `check_function_bodies`, all shards accepted an SQL routine that reads a table of shard 0. Its overload, which only shard 0 can have, was then refused. | If the shadowed routine is invalid on the other shards, it is dropped there. |

**Rejected.** Loading the `regclass` column as text: views on it prevent the later conversion, and a partition can be restored on another
shard. Skipping the overload check during a restore: `verify` would then fail for the restored cluster.

**Limits.** From an existing backup with such a `regclass`, `restore` loads everything but the rows of that table, and fails with its name. A foreign
key to that table still ends the restore. A pair of overloads that 0.2.0 or a single shard
accepted, and of which one is valid on all shards, is restored only into a single shard. No fix exists for that pair: the other shards cannot have
the overload that depends on a table of shard 0, and would silently call the other one.

**Tests.** `BackupTest.failsOnWhatARestoreCouldNotRecreate`, `operator/round_trip_of_all_objects.py`.
`BackupTest.restoresAStoredRegclassOfAShardedTable` restores such an existing backup, and is expected to fail.

**Cost.** `backup` reads each `regclass` column once more.
