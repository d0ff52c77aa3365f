# A migration deadlocked with a statement that waited for it

**Found by** model testers of clients and of drivers. An index build never ended beside a reader of a table that the same migration
had altered (clients-6), or beside a second runner's UPDATE of the version table (drivers-4).

**Cause.** The statement waited for a lock of the migration's prepared transaction, that for its change, and the change's concurrent
index build for the statement's snapshot. The deadlock detector knew only waits between clients.

**Fix.** The wait graph has one node for migrations. A statement that waits for it, on a cycle, is cancelled. The gateway repeats it
if it is its transaction's first on that shard; otherwise it gets 40001.

**Polls (clients3-5, found by a model tester of clients).** A new column polls for long transactions, and the copy of an adopted
table for old snapshots, which no lock queue shows. The migration's node now also waits for every client that has a lock on a changing
table, and for every snapshot during such a drain. The drain cancels a direct client's statement (57014) that has waited 5 s for the
migration. This overestimates: a statement that uses the changing table and waits for the migration is repeated, or gets 40001.

**Drops.** With `DROP TABLE` of a partition instead of a change, both waited for 30 s, and the migration got 40003. A transaction that is
prepared for a catalog request now counts as a migration, and a table that awaits a drop as changing. Committing the writes once the drop
is recorded was rejected on paper: it does not help if further DDL follows the drop.

**Cost.** Each such cycle delays the build by about 2.5 s, possibly once per partition. One new RPC, `GetChangeWaits`.

**Tests.** `clients/migration_deadlocks_with_reader.py`, `drivers/second_migration_runner_deadlocks.py`,
`clients2/migration_waits_for_its_own_locks.py`.
