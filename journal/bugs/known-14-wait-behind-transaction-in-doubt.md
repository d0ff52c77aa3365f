# A write waited without limit behind a transaction in doubt

**Found by** a model tester of the known issues. It had no reply until the deciding shard returned.

**Cause.** The wait is an ordinary row lock wait, which nothing ended.

**Fix.** The deadlock detector cancels a request after 30 s, with 40001, if it waits for a prepared transaction, directly or
through other waiters, while one is in doubt. An earlier limit would fail transactions that outlast an ordinary failover.

**Deferred checks** still waited, because they ran in one script with the COMMIT, which must never be cancelled. They now run in a request
of their own, which the detector sees and a client can cancel.

**Wrong guess.** Committing procedures were listed as affected too. By the code, they cannot be: they run on shard 0, and the lowest
written shard decides a commit, so shard 0 has no such prepared part.

**Cost.** One more round trip to PostgreSQL in the commit of a session (not of a single shard's batch); not measured. With TLS or a remote server it
replaces the liveness check.

**Test.** `known/wait_behind_prepared_transaction.py`.
