# One owner for protocol deadlines

## Problem

Four mechanisms measured the same two timeouts: lease renewals, each candidate's correction of them, a monitor on each
metadata replica, and a timer on each shard. They needed reserves against counting time twice. Any slow step counted as a lost
shard, and a restarted bare majority added its 30 s wait for witnesses to the 45 s timeout.

## Design

The leader logs ticks, and `TimerHandler` expires deadlines. A tick is a compare-and-set on the clock, so no time counts twice.
The alternatives below were rejected by reasoning, not built.

| Question | Choice | Rejected |
|---|---|---|
| Who reports reachability? | The holder suspects, and the leader's probe can refute | The leader alone: a partition between it and a shard would abort a healthy change, and it would poll 1,000 shards for hours |
| 75 s after a restart | Count the wait for shards of which no majority answered | A shorter wait for witnesses weakens the defence against a rolled-back disk |
| A slow shard misses the vote | Close the vote and keep the copy | A longer vote freezes the partition set and exceeds P4 |
| Rolling upgrade | The first tick waits until no old replica answers, and raises the snapshot version | Reusing `AdvanceClock`: old replicas would apply it without the expiry, and diverge |

Timers of version 1 restart at the upgrade. Otherwise a replica that loads a snapshot and one that replays the same entries
would have different clocks, which now decide aborts.

Replicas report no replay position, so a recovery that hangs without an error looks like one that works. It is bounded at 30 minutes.

## Result

Six shards; a triple, the coordinator and all five metadata replicas are killed, and three replicas restart. `wait` reported ABORTED
47 s after the restart, in one run at a load average of about 40. The previous release takes 81 to 85 s.
