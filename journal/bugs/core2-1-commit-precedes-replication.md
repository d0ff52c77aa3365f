# Three kinds of commit did not wait for a standby

**Found by** a model tester of the core. After a failover, sequence values repeated, and half of a cross-shard transaction was lost.

**Cause.** A commit without WAL waits for no standby, and the agent forced WAL only if no write statement had run, even one that
matched no row. An autocommit CALL bypassed that code. A deferred trigger ran after `SET synchronous_commit = on`, and could undo it.

**Fix.** Only a command tag with written rows proves WAL. Deferred triggers run before the assignment. The CALL is covered by the
fix of protocol-4. A sequence that only a SECURITY DEFINER routine may use is now replicated too.

**Cost.** A transaction that writes only unpartitioned tables, or no row, runs one more DO block in its commit.

**Test.** `core2/commit_precedes_replication.py`.
