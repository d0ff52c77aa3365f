# operator3-6: after `accept-data-loss`, a shard repeated ids of surviving rows

- **Found by** a model tester of the operator's tools, by reading; the reproducer confirms it.
- **Symptom:** shard 0 generated again the serial values that it had generated for rows of another shard.
- **Cause:** the old copy has old sequence positions, and no other shard records them.
- **Fix (partial):** the command advances the shard's sequences beyond the positions and stored ids of all shards. Ids in the last eighth of a
  sequence's remaining range count as explicit, because one sentinel would exhaust it. The command can be repeated.
- **Remaining:** the shard serves before that has finished, also if the command is interrupted. Closing that needs a state in the metadata
  in which the shard admits the repair but no client; it was not built.
- **Test:** `operator2/accepted_copy_repeats_ids_of_other_shards.py`; `--unrepeated` shows the rest.
- **Cost:** the command scans each table that owns a sequence.
