# ORDER BY … FOR UPDATE deadlocked across shards

**Found by** a model tester of clients: 10 deadlocks and 22 commits in 15 s, for transfers that lock in one order.

**Cause.** All shards ran the locking query at once, so two clients each got the rows of one shard.

**Fix.** The shards lock in turn, as they do for UPDATE. For a sorted result the gateway spools the rows of all shards but the last.
The order is therefore by shard first. `NOWAIT` and `SKIP LOCKED` never wait, and still run concurrently.

**Cost.** One round trip per shard. A sorted result locks the spooled rows before its first fetch, and is limited to 1 GiB.

**Test.** `clients2/ordered_row_locks_deadlock.py`.
