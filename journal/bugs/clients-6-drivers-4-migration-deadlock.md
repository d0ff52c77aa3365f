# A migration deadlocked with a statement that waited for it

**Found by** model testers of clients and of drivers. An index build never ended beside a reader of a table that the same migration
had altered (clients-6), or beside a second runner's UPDATE of the version table (drivers-4).

**Cause.** The statement waited for a lock of the migration's prepared transaction, that for its change, and the change's concurrent
index build for the statement's snapshot. The deadlock detector knew only waits between clients.

**Fix.** The wait graph has one node for migrations. A statement that waits for it, on a cycle, is cancelled. The gateway repeats it
if it is its transaction's first on that shard; otherwise it gets 40001.

**Remaining.** The copy of an adopted table polls for old snapshots, which the detector does not see. Such a cycle ends after an hour.

**Cost.** Each such cycle delays the build by about 2.5 s, possibly once per partition. One new RPC, `GetChangeWaits`.

**Tests.** `clients/migration_deadlocks_with_reader.py`, `drivers/second_migration_runner_deadlocks.py`.
