# A rotation omitted added shards

- **Found by** a model tester of the operator's tools.
- **Symptom:** with a cluster file from before `add-shards`, `rotate-password postgres` succeeded and left the added shard's passwords.
- **Cause:** as in moves-7, the nodes came from the operator's file.
- **Fix:** `rotate-password postgres`, `rotate-certificate` and `replace-host` first update that file from the nodes.
- **Rejected:** reading the membership from the metadata. `replace-host` must work without a quorum.
- **Test:** `testing/reproducers/operator2/rotation_omits_added_shard.py`.
- **Cost:** these commands wait up to 5 s for a node that does not answer.
