# Failovers that cost more than the fault

Four faults of the failover code appear only at real sizes or under load. None of the fixes was timed.

**The return to the preferred node ignored replay lag.** A standby counted as caught up once it had passed the
position from before its restart. With 40 s of lag, a healthy primary was deposed three times in 101 s.
The planner could compare positions, but they are up to a second old, and bytes do not say how long a replay
takes. So the primary decides: it commits a marker, requires both standbys to replay it within 1 s, runs a
checkpoint and tests again. It resigns only at the coordinator's next request, because a change may have
started during the checkpoint. We also doubled the delay after each switch that elected another node. Failover
seed 685 then no longer returned to its preferred node in time, so that back-off was removed.

**A failover far from a checkpoint ended in a clone.** `pg_rewind` needs the new primary's WAL from the last
common checkpoint. Raising `wal_keep_size` to `max_wal_size` would keep that much on every server at all
times. The slots were simply created too late: after the promotion had started a checkpoint. The winner now
creates them while it is a standby. One that accepts no connection yet still creates them afterwards.

**An overloaded primary was replaced after 1.7 s of silence.** Its standbys know better, because they still
receive WAL. Our first idea was to watch their positions advance. They are polled once a second, so a real
failure would have been detected up to 1.25 s later. A standby instead reports the age of its last message. Below
1.4 s, the primary gets the 10 s timeout. It cannot be unlimited: PostgreSQL also writes WAL under a hung agent.

**Two lost disks left a shard without a primary, and without a message.** That is the correct outcome of the
election. `cluster accept-data-loss` lowers the recorded position to the surviving copy's, and the ordinary
election does the rest, so there is no second way to become a primary.

## Where a drain spends its time

The coordinator now probes a resigning shard's nodes every 5 ms. Before, two steps waited for a probe at 50 ms and the winner
for one at 250 ms; that variant was not timed. One switchover of 1.0 s, at a load average of 76 on 32 cores:

| Step | ms |
|---|--:|
| Stopping the old server | 280 |
| The election | 85 |
| The promotion | 140 |
| A standby follows the new timeline, and the first commit replicates | 220 |
| Starting the agent's services | 210 |

The target of 250 ms needs these steps to overlap. The election could start during the stop, but a standby that detaches early
lacks the last WAL, so the preferred node could lose. That was not tried.
