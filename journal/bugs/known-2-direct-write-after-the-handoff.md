# known-2: direct writes after a handoff were acknowledged and dropped

- **Found by:** A model tester of the known issues.
- **Symptom:** A client of the source with the agent's role lost 20 to 40 inserts in each move.
- **Cause:** The handoff releases its table lock at once, and only the gateways' statements pass the gate.
- **Fix:** `DirectWriteFence` adds a trigger for the agent's and the superuser's sessions. The handoff makes it raise
  55006 under its lock; the withdrawal of the vote or an abort ends that.
- **Rejected:** Raising in the capture function. Inserts above the watermark skip it, and the target replaces it when it
  rotates the log.
- **Remainder:** A client that disabled the triggers after the handoff still lost its writes. The event triggers of
  `MoveTriggerGuard` refuse to disable or drop the triggers on the source of a move. A check at the swap would come after the decision.
- **Test:** `RemoteBuildTest.directWritesAreRefusedFromAHandoffToTheEndOfItsVote`, and the case known-2.
- **Cost:** One trigger condition for each row that is written to a moving partition, and one statement in the handoff. Each
  `ALTER TABLE` on a shard makes one more index lookup.
