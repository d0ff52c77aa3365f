# operator3-6: after `accept-data-loss`, a shard repeated ids of surviving rows

- **Found by** a model tester of the operator's tools, by reading; the reproducer confirms it.
- **Symptom:** shard 0 generated again the serial values that it had generated for rows of another shard.
- **Cause:** the old copy has old sequence positions, and no other shard records them.
- **Fix:** the command advances the shard's sequences beyond the positions and stored ids of all shards. Ids in the last eighth of a
  sequence's remaining range count as explicit, because one sentinel would exhaust it. The command can be repeated.
- **Second fix:** the shard served before that had finished, also after an interruption. The acceptance now marks its timeline event, and the
  command ends with `FinishLossRepair`. A starting primary reads the timeline, and holds its clients while the mark is the last of the two.
- **Limits:** the shard serves unrepaired if the command has reported a failure, if the timeline is lost, or while a starting primary cannot read
  it. Holding clients then would leave the last resort without an exit, or make every failover depend on one more quorum read.
- **Test:** `operator2/accepted_copy_repeats_ids_of_other_shards.py`, also with `--uninterrupted`.
  `operator2/accepted_copy_is_repaired_without_source.py --source-stays-down` is expected to fail on the first limit.
- **Cost:** the command scans each table that owns a sequence, and clients wait for that and for the acceptance of other shards. One metadata
  query when a primary starts. A new metadata command, and an optional field of `AcceptDataLoss`.

**Later:** a primary that cannot read the timeline repeats its start (`LossRepairGateTest`). Holding clients after a failed repair was built and reverted.
See [wrong answers by cause](../wrong-answers.md).
