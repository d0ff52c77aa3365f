# windows-1: a TRUNCATE during Prepare blocked the table without limit

- **Found by:** A model tester of the windows between a change's steps.
- **Symptom:** Statements on the partition got no answer, also after `cancel`.
- **Cause:** Prepare held SHARE UPDATE EXCLUSIVE on one connection and replayed on others, which queued behind the
  TRUNCATE that waited for the first. PostgreSQL cannot see that cycle. The rollback waited for the running Prepare.
- **Fix:** While Prepare holds a lock, every other connection of the change has a lock timeout of 40 ms. After a timeout
  the lock's own connection replays the backlog, so a client that repeats its TRUNCATE cannot starve the vote. An ABORT
  interrupts any operation that precedes the vote.
- **Test:** `SwapSafetyTest.truncateThatWaitsForPrepareDoesNotDeadlockItsReplay`, and the case windows-1, which also
  cancels a waiting Prepare.
- **Cost:** Two more round trips for each transaction of that replay.
