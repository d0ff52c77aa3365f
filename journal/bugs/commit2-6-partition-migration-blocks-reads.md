# A migration that ended with a partition still blocked cross-shard reads

**Found by** a model tester of the fix of clients-7.

**Cause.** Such a transaction is prepared under its last catalog request, not under the change that precedes it.

**Fix.** If it has used no sharded table, the gateway reports one written shard, so no barrier waits for it.

**Remaining.** A shard that fails over meanwhile no longer knows that. Its barriers were expected to wait, but in a trial they did
not: the new primary has no link to the gateway, and aborts the catalog request at once. The change then commits alone, and the
client gets 55000 with the number of statements that took effect.

**Cost.** A cross-shard read during its commit can see a routine that it replaces in both versions.

**Test.** `commit2/migration_with_partition_blocks_reads.py`.
