# clients4-1: `setval` ran before the queued DDL that creates its sequence

- **Found by:** A model tester of the clients.
- **Symptom:** After a conversion of serial to identity with `setval` or `RESTART` in one transaction, ids started at 1 again.
  `ALTER SEQUENCE IF EXISTS` and `DROP SEQUENCE IF EXISTS` skipped a sequence of queued DDL.
- **Cause:** The gateway resolved the name among the committed sequences, and advanced that sequence at once.
- **Fix:** `QueuedSequence` finds the queued statements that create or drop the name. After `ADD GENERATED … AS IDENTITY` without
  options, the position becomes that statement's `RESTART` option (clients4-4), so it commits with the change. Other cases get `0A000`.
  DDL on such a sequence joins the queue.
- **Rejected:** Advancing the sequence after the change. Inserts in between, or a gateway that dies, would still repeat ids.
- **Test:** `SchemaStatementTest.setsTheSequenceOfAQueuedIdentity` and `refusesAStatementThatWouldMissShardedDdl`.
- **Cost:** The refusal. An agent of 0.2.0 ignores the `RESTART` option, so the conversion needs upgraded shards.
