# Preparing a statement deadlocked with DDL that waited for its transaction

**Found by** a model tester of clients. One of them got 40P01.

**Cause.** The gateway described and planned on a second session unless the transaction had written the shard. That session
queued behind the DDL.

**Fix.** It uses the transaction's session once that is open on the shard.

**Cost.** A described statement then counts as a use of its tables, so the block cannot also alter them (0A000). That is open:
`SchemaStatementTest.altersATableOnWhichAStatementWasOnlyPrepared` is expected to fail. A savepoint around each description would release
its locks; that was not attempted.

**Test.** `clients2/prepare_deadlocks_with_waiting_ddl.py`.
