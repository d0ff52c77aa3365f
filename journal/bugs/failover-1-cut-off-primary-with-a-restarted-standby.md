# failover-1: a primary that was cut off from its standbys stayed if one of them had restarted

- **Found by** a review of `FailoverPlanner`.
- **Symptom:** the shard committed nothing until the network healed, although two standbys had every write.
- **Cause:** the failover required two standbys that had caught up since their start. Otherwise an election would only have returned the
  primary, which has the most WAL.
- **Fix:** verified disks suffice once the standbys have been disconnected for 15 s while a commit has waited for 10 s. A primary with such
  a commit abstains for 15 s, so the rules for an absent node apply. The rules of `Election` are unchanged.
- **Limit:** no standby is elected if the other one is down, empty or unverified, because it may lack writes.
- **Tests:** `FailoverPlannerTest.startsAnElectionIfThePrimaryIsCutOffAndAStandbyHasRestarted`,
  `ShardReplicaTest.abstainsAfterItsCommitsDidNotReplicate`. On real processes, a write succeeded after 32 s; that trial is not in CI.
- **Cost:** an election that needs the vote of such a primary takes 15 s longer.
