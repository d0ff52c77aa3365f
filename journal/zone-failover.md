# The failover after the loss of a zone

## Problem

With a third of the shard hosts and two metadata hosts cut off, the longest write took 11.7 s. The goal is 4 s.

We paused one of three zones of a local cluster of six shards, and read the logs. Other work kept the machine at a load average of 80 to 130,
so the steps that need processors or flushes are several times longer than on a quiet host.

| Wait | Cause | Change |
|---|---|---|
| 1.7 s after a takeover | The new coordinator began its probes with its lease. | A candidate probes once the holder's renewal is overdue. The election then began 0.05 and 0.08 s after the takeover. |
| 0.8 to 1.2 s from the decision to elect until the standbys detach, and up to 0.9 s for the new primary's first command | Commands go to the leader, and each silent replica on the way costs 700 ms. | A client sends health checks after a timeout, and skips a replica that leaves one unanswered. The failover driver and a new primary check in advance. |
| 2.2 s from the election until the new primary serves | The age of the old lease was unknown unless all metadata replicas answered. | A majority bounds it. |

## The lease age from a majority

Any replica can grant a serving lease, but none alone: a follower asks the leader for a read index, and the leader asks a majority for its
term. So each replica records when each other one last asked. A lease from a silent replica began before the last such request that the
answering majority has seen.

Our first rule was wrong. A silent leader may have read its commit index before the shard's election, and confirm its term only after the
answers. So the answers must come from one term and include its leader. Without them the new primary waits 2.2 s, as before.

The argument, for a lease that a silent replica grants after the answering majority has been read in term T. Its read asks a leader, which asks a majority,
and so involves an answering replica. If that request preceded the replica's answer, it is recorded, and the lease began before it. A restarted replica reports its
start instead. If it followed, the leader is either the answering one or of a later term, and reads a commit index that includes the shard's election. Such a read
grants the old primary nothing. Release 0.2.0 sends the names that the records need. An age is measured on one clock and only ever underestimated, so the allowance for drift
is the same as before.

We rejected sending the shard ids with each confirmation: it would put more data into every read to save time in a rare failure.

## Results

The time from the pause until a lost shard acknowledged a write, at 80 writes/s per shard. Each figure is one run, and the builds did not alternate.

| The zone also holds | Before | With the early probes, the lease age and checks after a timeout | Also with the driver's checks |
|---|--:|--:|--:|
| The coordinator | 8.4 s | | 5.0 s |
| The metadata leader, and perhaps the coordinator | 7.7, 8.6 s | 8.1, 6.6 s | 5.8 s |

In the last run the takeover came after 3.8 s, the standbys detached 0.4 s later, and the new primary served after another 1.2 s. No run lost a
zone without either leader. The gain of each change alone was not measured.

## What remains

- A zone that holds both the metadata leader and the coordinator costs a Raft election and then 2 s until the takeover, in sequence. The
  takeover came 3.2 to 4.0 s after the pause.
- Nothing limits the catch-up of a returning zone, and its shards return to their preferred nodes together.
- The goal has not been measured at full size.
