# operator3-6: after `accept-data-loss`, a shard repeats ids of surviving rows (open)

- **Found by** a model tester of the operator's tools, by reading; the reproducer confirms it.
- **Symptom:** shard 0 generated again the serial values that it had generated for rows of another shard.
- **Cause:** the old copy has old sequence positions, and no other shard records them.
- **Not fixed.** Advancing each sequence to its column's maximum would scan every table, and one explicit id near the type's limit would exhaust
  the sequence. It was not built. The manual names that `setval`.
- **Test:** `operator2/accepted_copy_repeats_ids_of_other_shards.py`, expected to fail.
