# operator7-1: `accept-data-loss` skipped the repair of routines, and exited with 0

- **Found by:** A model tester of the operator's tools.
- **Symptom:** The command started while the intact shards were still starting after the same outage. One `UPDATE` then stored the results
  of two function bodies, and a revoked function was callable.
- **Cause:** The repair treated "no intact shard serves now" like "every shard has a loss". A switchover of the only source had that effect too.
- **Fix:** It waits up to 2 minutes for an intact shard, unless all of them await the command themselves. Then it exits with 1 and says so.
- **Test:** `operator2/accepted_copy_is_repaired_without_source.py`.
- **Cost:** If all intact shards stay down, the accepted shard's clients wait 4 minutes instead of 2.
