# operator7-1, repair7-2, restore7-1, restore7-2: `accept-data-loss` skipped the repair of routines, and exited with 0

- **Found by:** A model tester of the operator's tools.
- **Symptom:** The command started while the intact shards were still starting after the same outage. One `UPDATE` then stored the results
  of two function bodies, and a revoked function was callable.
- **Cause:** The repair treated "no intact shard serves now" like "every shard has a loss". A switchover of the only source had that effect too.
- **Fix:** It waits up to 2 minutes for an intact shard, unless all of them await the command themselves. Then it exits with 1 and says so.
- **repair7-2:** A second model tester got the same result when every other shard had had a loss, also one that was repaired long before.
  The command now compares the shard with one of them, and exits with 1 if they differ.
- **restore7-1, restore7-2:** A third model tester showed two gaps of that comparison. It missed an overload that only shard 0 had, and after
  the operator had corrected a function, an index kept the old body's values. It now compares the overloads, and rebuilds function indexes.
  A new routine or type that only shard 0 has is not reported; its use fails on the other shard.
- **A false difference:** That tester also saw exit 1 for equal shards. The privilege statements listed the roles in the physical order of
  `pg_authid`, which differs between shards, so the first test of repair7-2 could not tell. The list is now sorted, and the test also expects exit 0.
- **Rejected:** Copying from such a shard. The timeline does not record whether its repair succeeded, so it could restore a revoked privilege.
  The shard therefore serves its old routines until the operator corrects them.
- **Test:** `operator2/accepted_copy_is_repaired_without_source.py`, also with `--earlier-loss`.
- **Cost:** If all intact shards stay down, the accepted shard's clients wait 4 minutes instead of 2.
