# A transaction deadlocked with its own TRUNCATE

**Found by** a model tester of clients. An aggregate of the reloaded table got 40P01.

**Cause.** Merge tables were defined by a query of the parent, in a session outside the transaction.

**Fix.** After a TRUNCATE, the transaction's session describes the columns, and the merge uses typed NULLs instead of the parent
(`TableFreeFragments`).

**Cost.** Two round trips for each fragment in such a transaction.

**Test.** `clients2/merge_deadlocks_with_own_truncate.py`.
