# The start of a capture made a direct partition job the victim of a deadlock

- **Found by:** A review of `IrregularPartitionTest`, which had come to repeat the client's DDL after 40P01.
- **Symptom:** A transaction that wrote to a partition and then needed ACCESS EXCLUSIVE on it got 40P01 at once.
- **Cause:** The capture held weaker locks on the partition while it waited for that writer.
- **Fix:** On an adopted server it releases them first, and creates the log under its lock.
- **Remains:** The vote's lock request, whose preparation is too long to run while writers wait (vote-deadlock). A direct transaction that
  has written the table gets 40P01 if it runs DDL on it during that request. `IrregularPartitionTest.voteThatWaitsForAWriterDoesNotDeadlockItsDdl`
  is expected to fail.
- **Test:** `IrregularPartitionTest.captureThatWaitsForAWriterDoesNotDeadlockItsSplit`. The earlier test repeats no DDL again; alone, it
  showed the deadlock in none of 25 runs.
- **Cost:** The writers of an adopted partition also wait for the creation of its log.
