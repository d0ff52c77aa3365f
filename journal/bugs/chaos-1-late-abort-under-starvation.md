# chaos-1: the abort after a shard's loss took 68 s on a starved machine

**Found by** `ChaosCommandTest.changeThatLosesAShardTimesOut`, once, at a load average near 150 on 32 cores. Open.

**Symptom.** All nodes of a shard were cut off in a vote. The change aborted for that reason after 68 s; P4 allows 60 s.

**Cause.** Not established. The logs show a lost metadata leader and two takeovers in that time, beside faults of single metadata
replicas. The 45 s timeout runs on the quorum clock, whose ticks are bounded, so slow elections and commits probably made that clock
lag. No leader stepped down for its disk, and no holder resigned. [Earlier runs](../timeouts-under-faults.md) had the same symptom at such loads.

**Fix.** None was attempted, and the test is unchanged.
