# A deferred check blocked reads, and deadlocked undetected

**Found by** a model tester of the fix of clients-1, which had caused it. Reads got 40001 after 33 s.

**Cause.** The deciding shard's COMMIT waited for a row lock in a deferred foreign key check, while another shard was prepared.
Reads there waited for that transaction, including those of the lock's holder. The fix of clients-1 had assumed that a
transaction waits for no lock once a part of it is prepared.

**Fix.** All writers run `SET CONSTRAINTS ALL IMMEDIATE` before the first PREPARE.

**Cost.** One round trip in each cross-shard commit, except those of batched inserts.

**Test.** `commit2/deferred_check_blocks_reads.py`.
