# clients4-5: `to_regclass` of a computed name gave NULL for a sharded relation

- **Found by:** A model tester of the clients.
- **Symptom:** `to_regclass('events_' || 1)`, the existence test of partition jobs, reported an existing partition as absent.
- **Cause:** Only a leading constant was resolved, even where it was not the whole argument. Shard 0 answered the rest.
- **Fix:** An argument without columns is evaluated first, and then treated as a constant. Any other is looked up in an array
  of the sharded tables, their indexes and their partitions, if the result is compared or tested for NULL.
- **Failed attempt (gateway4-3):** Printed results became subqueries of type `text`. A model tester of the gateway showed that this
  broke `LATERAL`, `GROUP BY`, `DISTINCT` and `UNION`, so it was undone.
- **Limit:** That array has no sequences and no indexes of partitions. A printed result is still shard 0's
  (`printsARelationThatAColumnNames`, expected to fail).
- **Test:** The last queries of `catalog.sql`, in `CatalogDifferentialTest`.
- **Cost:** One more round trip to shard 0 for each such call.
