# A lock was released before its transaction's rows were visible

**Found by** a model tester of clients. Four clients each locked a row or an advisory lock on shard 0, read a counter on
shard 1 and wrote it back. 20 to 30% of the acknowledged increments were lost, without any fault.

**Cause.** The deciding shard commits, and so releases its locks, before the others run COMMIT PREPARED. A read of one shard
set no barrier, and a barrier ignored a commit that shared only one shard with it.

**Fix.** A transaction is prepared on all its other shards before it is visible on any. So a statement waits for the
transactions that were prepared on its shard when it arrived, if they wrote one of its tables (`PrecedingCommits`,
`WriteBatch`). The first statement of a REPEATABLE READ transaction waits for all of them. A barrier waits for them while it
drains; a statement that waited under its barrier would deadlock with the commits that the barrier defers. An INSERT without a
subquery reads nothing and does not wait, except on adopted servers, which can have foreign keys and triggers.

**Rejected on paper.** Waiting only for commits on shards that the connection has used fails with a connection pool. Reading the
old rows after a timeout gives the wrong answer again when the deciding shard crashes directly after its commit.

**Cost.** Beside cross-shard commits, a read, UPDATE or DELETE waits for up to two commit latencies. While a transaction is in
doubt because its deciding shard has no primary, its tables cannot be read on its other shards, and those shards serve no
cross-shard read. Before, only its rows were locked. No format or message changed.

**Tests.** `clients/lock_released_before_rows_are_visible.py`, `PreparedTransactionTest`, `CrossShardCommitsTest`.
