# clients4-5: `to_regclass` of a computed name gave NULL for a sharded relation

- **Found by:** A model tester of the clients.
- **Symptom:** `to_regclass('events_' || 1)`, the existence test of partition jobs, reported an existing partition as absent.
- **Cause:** Only a leading constant was resolved, even where it was not the whole argument. Shard 0 answered the rest.
- **Fix:** An argument without columns is evaluated first, and then treated as a constant. Any other is looked up in an array
  of the sharded tables, their indexes and their partitions, if the result is compared or tested for NULL.
- **Failed attempt (gateway4-3):** Printed results became subqueries of type `text`. A model tester of the gateway showed that this
  broke `LATERAL`, `GROUP BY`, `DISTINCT` and `UNION`, so it was undone.
- **Second fix:** A printed call keeps its form and type, and only its argument is translated. A partition of another shard has no
  printable OID, so it becomes a name that fails with 0A000. The argument of a size function gets the virtual OID (`printsARelationThatAColumnNames`).
- **Regression (gateway6-2, the same tester):** That also refused `obj_description(to_regclass(name))` over all tables. The comment functions
  now get NULL for such a partition, which is wrong only if a direct client has commented on it.
- **Limit:** That array has no sequences and no indexes of partitions, and a set-returning argument is not translated.
- **Test:** The last queries of `catalog.sql`, in `CatalogDifferentialTest`. `AdoptedCatalogTest.readsTheCommentOfAPartitionThatAColumnNames`
  shows the missing comment, and is expected to fail.
- **Cost:** One more round trip to shard 0 for each such call.

**Closed later:** the comment functions receive the virtual OID, and that test passes. See [wrong answers by cause](../wrong-answers.md).
