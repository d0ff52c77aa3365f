# operator2-8: a stopped cluster's copy did not start after shards were added or removed

- **Found by** a model tester of the operator's tools.
- **Cause:** the runbook restored only `data`, so `cluster.json` kept the later membership, and the wrong nodes started.
- **Fix:** the runbook restores the whole directory, and `cluster up` refuses a cluster file that is newer than the metadata. Nodes that are started singly do not check that.
- **Test:** `operator2/stopped_copy_restore_after_remove_shards.py`.
- **Cost:** one metadata query in `cluster up` of a resized cluster.
