# A write waited without limit behind a transaction in doubt

**Found by** a model tester of the known issues. It had no reply until the deciding shard returned.

**Cause.** The wait is an ordinary row lock wait, which nothing ended.

**Fix.** The deadlock detector cancels a request after 30 s, with 40001, if it waits for a prepared transaction, directly or
through other waiters, while one is in doubt. An earlier limit would fail transactions that outlast an ordinary failover.

**Cost.** None. A procedure that commits by itself, and a deferred check in a COMMIT, still wait.

**Test.** `known/wait_behind_prepared_transaction.py`.
