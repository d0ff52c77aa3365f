# Decisions that outlast the metadata

## Problem

Five metadata replicas are a minority of the machines. With every primary killed at `DecideCommit`, a client still
received COMMITTED, because `Finish` waits only for serving leases. After the loss of three metadata disks, recovery found
no applied decision and wrote ABORT, although two replicas still had the COMMIT in their logs. Tombstones never
reached a shard at all.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Report only after shards have applied the decision | Needs a primary, so a lost triple breaks P4. A tombstone has no shard. |
| Only read the surviving logs | Fixes the observed case, but not the loss of all five replicas. |
| A file on every shard node, and the surviving logs | Needs no PostgreSQL or primary. Costs two calls and two syncs per node and decision. |

No rule can both wait for a majority of all machines and answer without one. So nodes that do not answer within 2 s count
as lost, and the leader repairs them later. The wait is on results that contain a final state, not in `RedundancyBarrier`:
there, a silent node would delay serving leases.

A surviving log can end in entries that a later leader replaced. Its ABORT is harmless unless another source has a COMMIT.
Its COMMIT is adopted only if the log also has the `Finish`, or every shard still has its yes vote of that attempt.

## Other causes found

- **A second recovery** chose its Raft term from the emptied replicas alone, below the term that the witnesses had stored.
  The log message named only the index, which pointed the wrong way.
- **A full disk** had two effects in Ratis 3.3.1. The log closes while the server stays alive, so the supervisor saw nothing.
  And `raft-meta` is replaced by an empty file. Deleting that file would restart at term 0, below the log's entries,
  so the repair continues 1,000,000 terms above them.
- **`alter --id X & wait X`.** Reserving the id earlier only shortens the race, since either JVM can start first. The
  commands now wait for the submission before they write the tombstone.

## A commit that no copy has

With all agents paused at the decision, a client received COMMITTED; five empty disks then turned it into ABORTED. The shards'
state is the same as if the coordinator had stopped before deciding, or as if a cancellation had been reported. Neither default is
right, so recovery asks the operator. It needs one yes vote of the same attempt on every shard to ask; anything else still aborts.
