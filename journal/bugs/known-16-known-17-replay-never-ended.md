# known-16, known-17: a change whose replay could not catch up stayed RUNNING

- **Found by:** A model tester of the known issues. The strict form of `ReplayBoundsTest.prepareSucceedsBesideABulkLoader` showed the
  missing vote, and that of `UnloggedInsertTest.twoAgentsThatReplayConcurrentlyLoseAndReviveNoRow` a needless 40001.
- **Symptom:** The backlog of a move or a copy grew without 54000. With a changed key, a bulk loader prevented every vote.
- **Cause:** A move did not watch its backlog. A copy counted one period per round, and each round was longer than the last. Prepare
  gave the last replay 300 ms, which one transaction that its lock waits for can exceed.
- **Fix:** Both replays sample the backlog between their batches, and fail after nine periods with a new maximum. A copy first adds
  workers. If its shorter methods fail, Prepare makes one attempt that blocks the writers for up to 5 s. It also acquires a replay
  fence again that another agent has taken.
- **Test:** Those two, `ReplayBoundsTest.prepareSucceedsAlthoughEveryLockedReplayTimesOut`,
  `UnloggedInsertTest.prepareAcquiresAReplayFenceThatAnotherAgentHasTaken`, `BacklogTrendTest`, and both cases. The case of known-17 uses a slow
  index. Its original script, with a loader, stays open as known-17b: at a load average of 172 the change failed only after 154 s.
- **Wrong guess:** Whole periods between two samples. A round of millions of entries is sampled only after its sort, and then shrinks.
- **Rejected:** A timer, which fails a change whose server has only stalled. Counting each rise, which fails a shrinking backlog with
  bursts. A backfill for changed keys: a missing row hides a collision.
- **Cost:** That stall, once per vote, beside such a loader. One count of the log per 6 s of a slow replay.
- **Remainder:** At a load average near 90 the two cases ended after 126 and 104 s, against their limit of 130 s. They are listed as racing for that
  limit, and fail if the change does not end with 54000.
  After the fix for [stationary backlogs](backlog-trend-stationary-backlog.md) they ended after 91 and 123 s, at a load average of 40 to 115.
