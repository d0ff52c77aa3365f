# ROLLBACK TO got 3B001 for a savepoint that had been created

**Found by** a model tester of the core, once, under faults and with `statement_timeout`. That run was not reproduced; the cause below gives the same symptom.

**Cause.** A shard that joins a transaction replays its savepoints. After an error in that replay, such as a timeout, it lacked the later ones.

**Fix.** `ROLLBACK TO` first releases such a shard, on which nothing has run. It joins again when a statement needs it.

**Cost.** None.

**Test.** `SchemaStatementTest.rollsBackToASavepointThatAJoiningShardFailedToReplay`.
