# Settings did not reach deferred triggers and open cursors

**Found by** a model tester of clients. A deferred trigger stored NULL for a setting that followed its INSERT, a cursor ignored a
later time zone, and `set_config('transaction_read_only', …)` applied to one shard.

**Cause.** Settings were sent only with statements, and only SET refused the transaction modes.

**Fix.** Changed settings also precede FETCH and COMMIT. `set_config` of a transaction mode is refused like SET.

`SET CONSTRAINTS name` was replayed on every shard, and got 42704 where the constraint does not exist. Each shard now
gets only the names that it has (`NamedConstraints`). A DO block that ignores the error would have taken the transaction's snapshot.
A name with the schema `public` still got 42704 for a sharded table (found by a model tester of clients); it now gets that table's namespace.

**Cost.** One query for each name and shard.

**Test.** `clients2/transaction_state_misses_shards.py`.
