# A DROP beside an idle reader stopped the table's clients, and ignored every timeout

- **Symptom:** While one transaction or a backup held a lock on the table, each statement that could match the dropped partition waited 30 s and got
  `40001`. `lock_timeout`, `statement_timeout` and a cancel request ended neither those waits nor the `DROP`.
- **Cause:** The drop was logged before its shard could apply it. The gateway checked for a cancel request only between calls of up to 30 s, and
  left `statement_timeout` to the shards.
- **Fix:** The [vote before a drop](../drop-vote.md). `Cancellation` also holds the statement's deadline, and blocking calls run on another thread.
- **Tests:** `DropVoteTest`, `clients2/drop_survives_faults.py`.
