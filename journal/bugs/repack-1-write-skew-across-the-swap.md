# A repack's swap let SERIALIZABLE transactions commit a write skew

**Found by** the repack's author, by reading, and confirmed by a model tester.

**Cause.** PostgreSQL keys predicate locks by the relation's OID. Those of a reader that committed before the swap stayed on the replaced
partition, so a concurrent transaction wrote the copy without a conflict. Each client that queues behind the swap's lock already has its snapshot.

**Fix.** Under the swap's lock, a second connection starts a sequential scan of the copy in a SERIALIZABLE transaction, and commits. Its predicate lock
covers the copy, and its snapshot follows the commit of every earlier reader. PostgreSQL therefore fails each writer that it would have
failed for one of them.

**Rejected.** Repeating the swap while the partition has predicate locks never ends under continuous SERIALIZABLE traffic.

**Cost.** One short transaction under the lock. A SERIALIZABLE writer that spans the swap can get `40001` for rows that no other client has read.

**Test.** `RepackTest.writeSkewAcrossTheSwapFails`.
