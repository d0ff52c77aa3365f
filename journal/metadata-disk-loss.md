# A metadata replica that returns with an old or empty disk

## The problem

Raft assumes that a disk never goes back. In an experiment before this implementation, stock Ratis
lost 100 acknowledged writes when a replica with an old copy of its disk voted with two lagging peers.
A vote gate that asked 3 of the 4 peers fixed that, but then three healthy restarted replicas elected
nobody, which violates P4.

## Options

| Option | Verdict |
|---|---|
| Rejoin under a new peer id | Requires knowing that the disk is old, which cannot be seen locally |
| Copy a peer's Raft directory before starting | Lease renewals put every restarted replica behind, so every restart would copy live log files |
| Gate on 3 of 4 peers | Safe, but a restarted bare majority stays down |
| That gate, with shard nodes as witnesses for a bare majority | Chosen |

A restarted bare majority answered 7.4 s after its processes were launched, 3 s of which is the wait
for a fourth replica (one run, on a shared 32-core machine).

## Decisions inside the gate

- **Appends are gated too, not only votes.** An old disk also forgets its term. It would acknowledge a
  deposed leader, which then has a majority again.
- **Witnesses sync only on a transition.** The position moves with every lease renewal. Syncing each
  view would put 2 fsyncs/s on the lease renewal path of a disk that is busy with a copy.
- **Without witnesses the group starts after 30 s.** P3 and P4 promise an answer from any 3 replicas.
  The remaining risk needs two replicas down, a third rolled back and the shard nodes down together.
- **Peers are asked after the witnesses.** In the other order, a running group can appear to be behind.
- **A partly refilled disk is not a member.** A marker file is written only after catching up.

## Catching up under an unchanged leader

Ratis never resends entries below a follower's match index, so an emptied follower stayed behind
until the next election. Forcing an election was the known workaround; it interrupts all clients.
Overriding `getNextIndexForInconsistency` to trust the follower's reply is one line.
`MetadataDiskLossTest` covers an old disk, and an empty one twice in a row with a purged log.

## Recovery from the shards

A restore *command* was planned. It cannot work: a group with empty disks elects nobody, by design,
and a new log would start at index 0, behind every witness. Resetting the witnesses needs every shard
node to be up. `metadata recover` instead seeds each replica with a snapshot whose index and term are
1,000,000 above anything seen. No other component has a special case for recovery.

## Recovery after every machine restarted

At first shards exported their state through a running primary, and a primary needs an election, which
needs the metadata. A power loss that also destroyed the metadata disks was therefore final.

| Option | Verdict |
|---|---|
| Seed a topology, elect, then seed the catalog | Needs a mode in which primaries ignore an empty catalog; a mistake there drops every table |
| Let the command run the elections | A second writer of terms |
| Start each stopped replica as a standby without a source, and read it | Chosen: it writes no WAL, so the later election is unaffected |

All three nodes must answer. An absent one may hold an unreplicated swap and win the election later,
after recovery has reported that change as aborted. A standby that crashed inside a transaction with
over 64 subtransactions may not open for reads; recovery then reports that after 60 s. This was not
tested.

Reading a stopped replica exposed a second bug. A shard stored its catalog only when all of it was
applied, but served new partitions while a drop waited for a reader. A recovered catalog would have
omitted such a partition, and the shard would have dropped it with its rows. The catalog is now stored
before it is served.

A recovery restarts each shard at term 1, so it can reuse a term. In one test run the previous coordinator,
which had not yet noticed the loss of its lease, told the replicas of the primary of the old term 2 just as
the new one opened an election for term 2. No replica voted, and no shard served again. An election now
moves to the next term if a replica already knows a primary of the current one.
