# Failover within 5 s during a change

## Problem

On 4-core machines the slowest write at a failover took 4.1 s at 5,000 writes/s, 38 s at about 35,000
rows/s, and 57 s with the second standby 2.5 GiB behind.

All runs below are on one shared 32-core machine with PostgreSQL 15, and pause every process of the
primary during a copy. "Before" is commit `620a5df`. The write path changed between the commits too.

## The lease wait

Detection took 1.8 s and the wait for the old lease 2.2 s, which left no margin. But a primary that has
been silent for 1.8 s has not renewed its lease either.

| Option | Verdict |
|---|---|
| Shorten the lease | Saves under 1 s, and is unsafe beside agents of the earlier release |
| Log lease renewals | 240 Raft entries/s at 120 shards |
| Each metadata replica remembers when a shard last asked; the new primary asks all | Chosen. No durable state; with a replica down it waits as before |

At about 55,000 rows/s ([command](component-measurements.md#the-slowest-write-at-a-failover)), alternating:

| | Election opened until serving | Slowest write |
|---|--:|--:|
| Before | 2.35, 2.31, 2.33 s | 4.55, 4.29, 4.42 s |
| After | 1.33, 0.99, 0.87 s | 3.57, 3.28, 3.00 s |

## The slower standby

The throttle watched the most advanced standby, because commits wait for only one. A failover needs
both: a voter reports its position after replaying all its WAL, and PostgreSQL connects to a new
primary only then. Electing on received positions would therefore not help.

A fixed byte limit is wrong for either fast or slow disks, so the limit is 1 s of the standby's own
replay rate. A standby that is stalled, or that clients alone outrun, would stop the change forever;
`StandbyLagPolicy` ignores the first after 10 s and the second half of the time.

One standby's recovery process was stopped 80% of the time, at 35,000 rows/s, on tmpfs. One run each:

| | Lag at the fault | Slowest write |
|---|--:|--:|
| Before | 1,577 MiB | 52.4 s |
| After, with a limit of 1.5 s | 79 MiB | 5.3 s |
| After, with a limit of 1 s, at a load average of 217 | 82 MiB | 60.8 s; 15.9 s before the change |
| At `94e4f32`, half the initial rows, at a load average of 104 | 40 MiB | 10.9 s; serving after 6.7 s |

All miss the target. In the second the copy was already held; the clients' own WAL used nearly all of
that standby's replay rate. Removing this case needs a WAL receiver that acknowledges without replay,
which was not built. The third run was overloaded, but it exposed the second bug below.

## Two bugs that appear only under load

**An incomplete record.** Under bulk writes PostgreSQL flushes at segment ends, in the middle of a
record. The promotion discards that record and forks before it. The other standby requests only the
continuation, in the next segment, and never receives the segment of the fork. On a busy primary it
exited with a PANIC four times and was cloned; on an idle one it waited, and no commit completed.

Restarting it does not help, since it reads the same incomplete record again, and costs a replay from
the last restartpoint. The primary now completes that segment and sends its tail with the plan. A
stopped standby zeroes the record's header instead. The test stops the WAL writer to get such a flush.

**A recovery conflict.** A standby that lags by more than `max_standby_streaming_delay` cancels
conflicting queries at once, also the agent's progress query. The agent took the error for an
unresponsive server and stopped it. That replica then won the election and spent 26 s in crash
recovery. The query is now repeated.

## Not reproduced

In the 38 s run the new primary served on time, and then lacked the processors for the clients and a
copy at a fixed rate. The earlier release did not show that on this machine, so no change here is
shown to remove it.

## Cascading failovers

In the [audit](final-audit.md) of `fd59322`, all shard hosts lost power, and one 2-core host won the three
busiest shards. The queued writes saturated it, a probe went unanswered for 1.7 s, and it was replaced 3 s after
its first commit. Its successor was replaced after 4 s for the same reason, and a change aborted at 98.6% on the
shard timeout. Earlier runs had shown single failovers of this kind, which cost only seconds.

A longer timeout for all primaries would miss the 5 s goal for an ordinary failover. So only a node that was
promoted in the last 20 s gets the maximum of 10 s. A second real failure in that period is detected later,
unless it closes the port. A coordinator that takes over after the promotion has ended does not know of it.
