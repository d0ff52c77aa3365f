# Linearizable reads without Ratis's LINEARIZABLE option

## The problem

Step validation and serving leases rest on one property: a read sees every command that committed
before it was sent. The plan was `Read.Option.LINEARIZABLE` of Ratis 3.3.1.

Its source does not give that property. `ReadIndexHeartbeats.addAppendEntriesListener` returns null
when the commit index is at or below one that a majority acknowledged earlier, and
`LeaderStateImpl.getReadIndex` then answers with no heartbeat. The commit index of a deposed leader
stays constant, so it answers from stale state until it steps down. For Lockstep, that renews a
serving lease for the old schema after COMMIT. This was found by reading and was not reproduced.

## Options

| Option | Cost |
|---|---|
| A log entry per read | 240 synced entries/s at 120 shards when idle, less with batching |
| A leader lease | Depends on clock rates and on no pause, which is the fault under test |
| Our own ReadIndex round on the control RPC | Up to 5 small RPCs per batch of reads; about 120 lines |

`ReadBarrier` is the third. It also lets a replica with an unverified disk decline to confirm a term,
which Ratis's heartbeats could not express. Followers serve reads, so a change of leader does not make
120 agents open new TLS connections at once. `MetadataGroupTest.deposedLeaderServesNoStaleRead` queues
reads at a stopped leader, commits through its successor, and resumes it.

## Making reads cheaper

**Ask two peers, not four.** An idle 3-shard cluster spent 0.92 cores in its five metadata replicas.
The leader now asks only the two peers that confirmed last, and the others after 20 ms. Together with
standby coordinators polling at 250 ms instead of 100 ms, that gave 0.48 cores. The two were not
measured separately, and the machine was shared.

**Spread the shards over the replicas.** Every client started at the first replica. Median time from
Submit to COMMITTED in `ControlPlaneScaleTest`, three alternating runs on an idle 32-core machine:

| Shards | All at one replica (a0ef059) | Spread (714deeb) |
|---|---|---|
| 120 | 852, 864, 278 ms | 549, 585, 649 ms |
| 1,000 | 1,253, 1,239, 1,173 ms | 933, 856, 989 ms |

**Send the commit index on demand.** The outlier of 278 ms suggested that the first replica was the
leader in that run, and that reads at followers were slow. They were: Ratis sends a new commit index
only with the next entry or heartbeat, and every phase of a change is a write followed by reads.
`FollowerRegistry` triggers a heartbeat when a follower asks for a read index that it has not seen
committed. A follower's read after a write, 60 samples each, run side by side on a loaded machine:
median 206 ms before and 29 ms after; maximum 226 ms and 68 ms. The table above predates this change.

## Other defaults that were changed

| Default | Effect |
|---|---|
| A pause of 60 s closes the server | The process lives on without Raft |
| A leader that lost its majority does not campaign for 10 s | With 3 of 5 left, it may hold the only electable log |
| Append retries back off to 5 s | A restarted replica waits that long for its first entry |
| Each commit appends a commit-index entry | Twice the log entries |
| The log is purged only up to the slowest replica | A dead replica makes the others' logs grow without bound |
