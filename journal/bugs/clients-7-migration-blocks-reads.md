# A migration blocked the cross-shard reads of all tables

**Found by** a model tester of clients. During `BEGIN; CREATE TYPE …; ALTER TABLE events …; COMMIT`, every cross-shard read of
another table got 40001 after 30 s.

**Cause.** The type is written on every shard, and stays prepared while the change runs. Every snapshot barrier waited for it.

**Fix.** Such a transaction is visible nowhere before its change commits. `CrossShardCommits` ignores it until the shard's
catalog contains the change, and treats it like any other commit from then on.

**Cost.** None.

**Tests.** `clients/migration_blocks_cross_shard_reads.py`, `CrossShardCommitsTest`.
