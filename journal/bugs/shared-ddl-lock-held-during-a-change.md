# A migration delays all DDL on types and routines until its change ends (open)

**Found by** a model tester of clients, as a lead; a test has confirmed it.

**Symptom.** After `BEGIN; CREATE TYPE …; ALTER TABLE sharded …; COMMIT`, another client's unrelated `CREATE TYPE` waits for the whole change.

**Cause.** DDL on shared objects takes one transaction-level advisory lock, so that it compares the shards between two such transactions. The
migration's prepared transaction keeps it.

**Not fixed.** No fix was attempted. Without the lock, a comparison could see the migration committed on one shard only. Create the objects in an
earlier transaction.

**Test.** `SchemaStatementTest.createsATypeWhileAnotherMigrationAwaitsItsChange`, which is expected to fail.
