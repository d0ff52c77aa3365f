# Shard failover

## Problem

With `ANY 1`, an acknowledged commit is on two of three replicas. PostgreSQL gives no election, no
fencing and no detection of a restored disk. Writes must resume within 5 s, and 120 shards on one
overloaded machine must not fail over without cause.

## The term is the timeline

Two standbys promoted in turn can both choose timeline 2, after which neither streaming nor
`pg_rewind` sees their divergence.

| Option | Cost |
|---|---|
| Record timeline histories in the metadata, and clone when in doubt | A second copy of PostgreSQL's history; a 333 GB clone after a double failover |
| Store the term in a replicated row | Readable only after replay; timelines stay ambiguous |
| Make PostgreSQL choose the term as its timeline | One placeholder history file per skipped term |

We took the third. PostgreSQL picks the first number without a history file, and the agent checks the
result. A position is then (term, LSN), as in Raft, and a replica needs no state file.

## Reading a position

A restarted standby reports a low LSN until it has replayed its WAL, and may refuse connections until
it gets more. So a stopped server is never started for an election: `pg_waldump` finds the end of its
WAL. A running standby is detached by a reload, which avoids crash recovery. In one local failover
the standbys reported 0.12 s after the term was raised, and promotion ended at 0.5 s.

Standby and slot names contain the term. A standby's first reply reports its own replay position, so
we do not rely on PostgreSQL to keep a diverged one from releasing commits.

## Restarts are elections

A restarted primary could resume its term after comparing positions with its peers. That would be a
second protocol for the old-disk case. Instead it resigns. The price is that a restart needs a
coordinator. After a power loss on all 12 machines of a loaded cluster, every shard served again
within 15 s of the coordinator's new lease.

## The time budget

The lease wait takes 2.2 s of the 5 s. Run after the election and promotion, it would leave about
1.5 s for detection. It overlaps them instead: the winner is promoted at once and only serving waits.
The wait is skipped when both peers confirm the term.

| Local cluster, no load, one run each | Until the new primary serves |
|---|--:|
| Agent paused: 1.96 s detection, then the lease | 4.26 s |
| Planned switch, lease wait skipped | 0.70 s |

A fixed 1.7 s timeout would be too short on a saturated machine, so it is five times the recent
latency of the second-slowest node or of the planner's own loop. Starting 120 shards at a load average
of 227 caused no failover. We did not run the fixed timeout for comparison.

## One witness per shard was not enough

The design stored one replicated position per shard, which the winner must reach. The simulation
failed on seed 2726, one of 4,000:

1. Primary c acknowledges writes through b. Replica a lags, but is past the witness.
2. b is cut off, and c restarts on an old disk.
3. a and c are a majority, a is ahead and passes the witness. The writes are lost.

The old disk was far behind the witness, but so is any honest standby after an outage, so that proves
nothing. The metadata now records a position for each replica, and one behind its own has no vote.
That seed passed without a change to the simulation. Its rollbacks were then restricted to copies
behind the replica's own position, the exact limit of the guarantee. The remaining window was
[closed later](recent-rollbacks.md).

The simulation runs the production planner, election and commands, but a model of the replica. The
agent's roles are tested on real servers in `ShardReplicaTest`.

## Replacing a host

A replacement keeps the node names, so it is the empty-disk case plus new addresses. Ratis keeps the
first address that it learns for a peer, so the replica registers those of the cluster file before it
reads its log. That avoids a membership change. The first attempt registered them inside the transport
factory, before the server has an id, and stopped every replica from starting.

## Known weakness

A diverged primary has no vote until its rewind has replayed everything since the last common
checkpoint. In the first multi-host run its successor was cut off 19 s into that, and the shard
correctly waited out the 15 s partition.
