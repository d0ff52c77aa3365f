# gaps7-1: `setval` of an OID gets 42P01 (partly open)

- **Found by:** A model tester of the clients.
- **Symptom:** `SELECT setval(oid, 9) FROM pg_class WHERE …` failed with `relation "16546" does not exist`, for any sequence. It had no effect.
- **Cause:** The gateway evaluates the first argument as text, to find a sharded sequence by its name. An OID gives a number.
- **Fix:** A column called `oid` is cast to `regclass` in that query.
- **Open:** Any other expression of type `oid`, also with a final cast to `regclass`, gets 42P01. Append `::regclass::text`.
- **Rejected:** Resolving every number afterwards on shard 0. The query can have run on another shard, whose OID may name another sequence there.
- **Tests:** `SchemaStatementTest.setsAStandaloneSequenceByItsOid`, and the case `by_oid` of `advancesAShardedSequenceBeyondTheLoadedRows`.
  `setsASequenceByAComputedOid` is expected to fail.
- **Cost:** None.
