# Settings did not reach deferred triggers and open cursors

**Found by** a model tester of clients. A deferred trigger stored NULL for a setting that followed its INSERT, a cursor ignored a
later time zone, and `set_config('transaction_read_only', …)` applied to one shard.

**Cause.** Settings were sent only with statements, and only SET refused the transaction modes.

**Fix.** Changed settings also precede FETCH and COMMIT. `set_config` of a transaction mode is refused like SET.

**Remaining.** `SET CONSTRAINTS name` is replayed on every shard, and gets 42704 where the constraint does not exist.

**Cost.** None.

**Test.** `clients2/transaction_state_misses_shards.py`; `--named-constraint` shows the rest.
