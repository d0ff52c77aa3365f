# failover5-1: `accept-data-loss` could overwrite current routines with those of a stale shard

- **Found by** a review of the repair; an interrupted repair, `metadata recover` and a second loss confirm it.
- **Symptom:** the command exited with 0, and the repaired shard had an older function body than its surviving copy.
- **Cause:** only the timeline says which shards have lost data, and `metadata recover` or 1,000 later events erase that. A shard whose own
  repair had been interrupted then counted as intact and served as the source. The repair drops no object, but it replaces routines, and
  grants and revokes memberships.
- **Fix:** a second shard without a recorded loss is compared, shard 0 if possible. If it agrees with the repaired shard on something that the
  source would modify, [that object](engine5-3-one-conflict-prevents-the-repair.md) is not copied, and the command names it and exits with 1.
- **Rejected:** letting the majority win. Two stale shards can agree.
- **Limit:** without a second such shard there is no comparison. `verify` reports the routines that differ.
- **Test:** `AdministrationTest.repairCopiesNothingFromAShardThatDiffersFromItsPeers`.
- **Cost:** the operator corrects such a conflict in PostgreSQL.
