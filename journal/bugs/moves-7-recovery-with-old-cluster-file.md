# `metadata recover` omitted added shards (moves-7, operator-8)

- **Found by** model testers of moves and of the operator's tools.
- **Symptom:** with a cluster file from before `add-shards` and no surviving log, the command succeeded, and queries lacked the
  added shard's rows.
- **Cause:** the membership came from the operator's file, and was compared only with a surviving log.
- **Fix:** the command adopts the newest membership of the log and of all nodes that answer, which replaces the refusal.
- **Test:** `testing/reproducers/moves/recover_with_old_cluster_file.py`.
- **Cost:** the RPC `GetMembership`. Nodes of 0.2.0 do not answer it.
