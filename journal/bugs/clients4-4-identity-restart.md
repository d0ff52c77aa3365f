# clients4-4: the option `RESTART` of a new identity column was ignored

- **Found by:** A model tester of the clients.
- **Symptom:** After `ADD GENERATED … AS IDENTITY (RESTART WITH 9000)`, ids started at 1 and repeated stored ones.
- **Cause:** Restricting a new sequence to its shard restarted it at its start value.
- **Fix:** It continues at the shard's first value from its position. A refusal was the first idea, but shards parse stored
  `CREATE TABLE` statements again, so it would have broken existing tables.
- **Test:** `CatalogDifferentialTest.answersTheFurthestPositionOfASequence`.
- **Cost:** None.
