# operator3-2: the cleanup discarded a foreign key that it could not complete

- **Found by:** A model tester of the operator's tools (a rename), and a review of the journal (converted values, row security).
- **Symptom:** After a copy, the parent had no key and a new partition accepted orphan rows. Only the agent's log said so.
- **Cause:** The swap stored the remaining statements as text, and the cleanup discarded a key whose statement failed.
- **Fix:** The swap also stores the constraints by OID, and the cleanup derives its statements from the present catalog. It discards
  only a key that a client has dropped; otherwise it is BLOCKED with the cause. Before the vote, a copy is refused if
  `FORCE ROW LEVEL SECURITY` hides a referenced table's rows from the agent.
- **Not possible:** Completing the key automatically if rows that were converted violate a key that was added after the vote. The
  change can no longer abort.
- **Test:** `DirectDependentTest.cleanupCompletesAForeignKeyAfterDirectDdl`, `cleanupWaitsUntilAForeignKeyCanBeValidated` and
  `foreignKeyToATableWhoseRowsAreHiddenFromTheAgentFailsTheChange`, and the case operator3-2.
- **Cost:** The table `pending_constraints_v1`. The table's next change waits while the cleanup is BLOCKED, and each attempt repeats
  the failing validation.
