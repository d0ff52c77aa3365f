# A partition vanished from an open transaction that its DROP waited for

**Found by** a model tester of clients. A REPEATABLE READ transaction counted 30 rows and then 20, and a transaction missed its own insert.

**Cause.** A transaction that had used the table did not wait for the drop, but was routed by the new catalog, which omits the partition's shard
unless another partition needs it. A drop also does not wait for a transaction that has used the table only on other shards.

**Fix.** A transaction records the partitions that leave the catalog after it has used their table (`LostPartitions`). A statement that can match one
gets 40001 if it would miss rows that it must see: those of its snapshot, or those whose drop its own lock delays. Otherwise it runs.

**Rejected on paper.** Routing to the dropped partition needs a plan for a catalog that no longer exists, and cannot help once the shard has dropped it.

**Cost.** 40001 where PostgreSQL makes the DROP wait. Such a statement can need one more query on the partition's shard.

**Test.** `check_open_transactions` in `clients2/scan_deadlocks_with_pending_drop.py`.
