# clients4-7: `last_value` of a sharded sequence was that of shard 0

- **Found by:** A model tester of the clients.
- **Symptom:** After 899 had been generated, the sequence and `pg_sequences` showed 1. An overflow monitor would stay silent.
- **Cause:** A sequence counted as an unpartitioned relation.
- **Fix:** A query on the sequence, on `pg_sequences.last_value` or with `pg_sequence_last_value` gets the furthest value of all shards.
- **Limit:** The sequence itself is recognized by its default name, so one of a renamed identity column is not.
- **Test:** `CatalogDifferentialTest.answersTheFurthestPositionOfASequence`.
- **Cost:** These queries need every shard.
