# chaos-1: the abort after a shard's loss took 68 s

- **Found by** `ChaosCommandTest.changeThatLosesAShardTimesOut`, once, at a load average near 150 on 32 cores.
- **Symptom:** all nodes of a shard were cut off, and the change aborted for that reason after 68 s. P4 allows 60 s.
- **Cause:** all coordinators were paused 0.4 s after the loss. The metadata leader probed the shard itself and started its timer. The
  holder resumed without having noticed the loss, and its first renewal cleared the timer. That wastes the pause and 2 s more.
- **Fix:** for 5 s after a gap in the renewals, only the leader's own probe clears a running timer. Two such periods never adjoin,
  so a shard that only an overloaded holder reaches is not lost.
- **Wrong guess:** slow metadata elections were the only suspect. They may explain the rest: the pause of 6 s accounts for about 8 s,
  which leaves 60 s, against 47 s on an idle machine. The run's logs are gone, so its cause is inferred from its list of faults.
  A gap between two ticks still counts for at most 5 s,
  because a longer one cannot be told from a lost quorum ([earlier attempt](../shard-loss-monitor.md#slow-elections)).
- **Test:** `DeadlineTest.outdatedReportOfAResumedHolderKeepsTheShardTimer`. On real processes, with a shard paused and the
  coordinator paused for its first 17 s, the abort took 65 s before the fix and 50 s after it. The chaos test is unchanged.
- **Cost:** a shard that returns in the last 5 s of its timeout, and only to the holder, can still abort the change.
