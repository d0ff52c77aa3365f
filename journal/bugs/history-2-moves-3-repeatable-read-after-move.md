# REPEATABLE READ sees half of a transaction after a move

**Found by** a model tester of history and of moves.

**Symptom.** A reader saw a credit on the target of a move, but not the debit of the same transaction.

**Cause.** A shard that joins a snapshot late is checked only against the cross-shard commits that wrote it. Moved rows arrive
without one.

**Fix.** `TransactionSnapshot` keeps the catalog from before its first snapshot. A query on a table with a later move gets 40001.

**Test.** `history/repeatable_read_after_move.py`.

**Cost.** The 40001 also occurs if the moved partition is one that the query does not need.
