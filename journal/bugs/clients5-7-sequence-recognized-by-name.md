# clients5-7, clients5-8, clients5-10: `last_value` was read from the wrong sequence or shard

- **Found by:** A model tester of the clients.
- **Symptom:** A standalone sequence named `<sharded table>_<column>_seq` gave `42P01` (-7). On adopted servers, `last_value` ignored the
  search path (-10). Both came from the [fix of clients4-7](clients4-7-sequence-position.md). In a query that also read a sharded table, the value was
  still that of shard 0: 1 instead of 899 (-8).
- **Cause:** The gateway recognized the sequence by its name alone and qualified it with the table's namespace. The catalog does not say
  which columns are identity columns. Queries with a sharded source were left out of the rewrite.
- **Fix:** Shard 0 confirms that the namespace has the sequence. An unqualified name stays as written, so the search path resolves it, and the
  furthest value is substituted by OID. The rewrite applies to every query.
- **Tests:** `CatalogDifferentialTest.readsAStandaloneSequenceWithTheNameOfAShardedColumn`, two queries of
  `answersTheFurthestPositionOfASequence`, and `AdoptedCatalogTest.readsTheSequenceThatTheSearchPathSelects`.
- **Cost:** One more query on shard 0 for such a read. A standalone sequence with such a name can be read only while every shard answers.
  A write on several shards with `pg_sequence_last_value` gets `0A000`, where each shard had used its own value (gateway6-4, found by a model tester of the gateway).
