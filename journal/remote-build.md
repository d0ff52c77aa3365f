# Building a busy shard's partitions elsewhere

## The problem

At 60,000 writes/s the busiest host uses 4 to 6 of its 8 cores before any change. A local index build raised write p99
twelvefold, and a local rewrite fell behind until its disk was full ([busiest-host.md](busiest-host.md)). A trial
script that built today's partition on an idle triple caught up in 29 to 51 s, but had no handoff and no failure handling.

## One decorator instead of a third strategy

The first sketch put the incoming partition into the target's shadow hierarchy, so that the namespace swap would move
it. That forces the target to copy its own 17 partitions in a change that needs no copy. Instead the target builds
free-standing tables in a namespace of their own, and attaches them last in the swap transaction of whatever strategy
it runs. The same code then served a rewrite, an in-place change and `lockstep move`. A source always moves all of its
partitions, so its "copy" is an empty hierarchy and its swap is the usual rename, which waits for no reader. Only the
plain move needs DETACH.

The source converts the rows. The target then needs no copy of the old row type. A generated column, the costly part of
change B, is still computed by the target's COPY.

## The handoff

A source cannot keep serving after its yes: with no synchronous mirror it could acknowledge a row that the target
rejects. So it votes twice. The first vote is the ordinary one and contains all slow work. The second follows the last
drain, with the gate closed, and goes directly to the metadata.

The proposed design replicated the second vote on the source before sending it. That is a synchronous commit inside
the pause, and it turned out to be unnecessary: **a new primary of a prepared source assumes that the vote was sent**,
serves nothing, and asks the metadata to close the attempt. The answer is either the decision or a closed attempt. The
vote therefore needs no terms either. The price is one repeated vote after a failover in that window.

The simulator's first model closed the vote as soon as the source's own vote had returned. Six of 4,000 seeds then never
committed, because a quiet source always finished before a busy one. The agent did wait 700 ms, but the trace showed
that its sources would close their gates at different times, after two preliminary drains each. They now drain for a
fixed 300 ms.

## What a failover of the source breaks

The target can have read a commit that the promoted standby lacks, and the watermark can fall back. Replicating every
watermark before using it would fix only the second. One rule covers both, and also `VACUUM FULL`: rows count as
verified only against one *incarnation* of the source (postmaster start and file node). Under another the target
verifies again, and any permanent error means "copy again" instead of "abort".

## Verification

Any snapshot on the source's database holds back the pruning of its hot rows, even one that reads a cold partition. A
scan of block ranges in separate snapshots would be sequential, but an update moves a row between ranges, and the log
does not have the old location. So every partition is verified by key ranges. That is a random heap access per row,
and it will be slow for a partition that does not fit in memory. Not measured at that size. It was,
and the verifier was [replaced](block-verification.md).

## The replay was too slow at first

Every row went through a temporary table and an index probe. On separate machines, with 3 of the target's 8 cores
stolen by the hypervisor, a round of 2,048 blocks took 2.1 s. That is the rate at which the source grew, and the
partition was still catching up after four minutes. I first suspected the wait for the standby; on one machine it was
3 to 15 ms of a round.

| On one loaded machine, one run each | Wall time per row |
|---|--:|
| All rows staged, 4 workers | 14 µs |
| Rows of blocks that no round has read go straight into COPY, 6 workers | 4.4 µs |

The two changes were not measured apart. The direct path needs an invariant: a round must not deliver a logged key
whose row lies beyond its last block, or a later round would insert it again. If it is ever wrong, the unique
violation repeats the round atomically with staging, which false conflicts between parallel batches need anyway.

In the same run the source failed 1,900 times to truncate its idle log segment, because back-to-back rounds always held
a lock on it. The target now rotates the log between its own rounds, as the local replay does.

## Two ways to lose a moved partition

- The catalog thread can see the COMMIT before the swap is planned, and would create the partition empty. The
  simulator missed that at first, because it always planned before it applied the catalog; the mutation
  `reconciliation-across-moves` went uncaught until the order became random.
- A metadata recovery merged the shards' stored catalogs. A source with the new catalog and a target with the old one
  gave a partition without an owner.

## A partition that outlived its drop

The simulator first had its own reconciliation, which compared the catalog with a shard's actual partitions. The agent
compares it with the previous catalog. With the agent's logic, one seed of the suite failed: a partition moved and was dropped
before its target read either catalog. Both lists were equal, the swap attached the partition, and nothing dropped it. A
move of the shard now counts as a difference.

## Evidence of a handoff

`metadata recover --commit` lost writes if every shard had voted yes but a source had not handed off.

| Option | Verdict |
|---|---|
| Always refuse `--commit` for moves | Aborts a change that a client saw as COMMITTED |
| Use the record that the source wrote when its writers ended | No cost, but wrong after a failed last drain |
| Write that record after the last drain, and replicate it before the vote | Chosen. Exact; writers wait for one more local commit and one replication round trip, not measured on an idle host. |

## Verification that never ended

The first verifier checked 100,000 keys after each complete round, on the replay's thread. On one machine that took
5 s. In the rehearsal, with 2 of the target's cores stolen, it had not ended after nine minutes, and the change aborted.
I infer the cause from the code: a round must also replay what arrived during the previous range, so its time grows as
1/(1 - load), and at 2 s a round verifies no more rows than the source inserts. Larger ranges would only lengthen the
rounds. The verifier now imports a complete round's snapshot, takes one on the target before the next round, and runs
beside the replay. The replay also stopped using zstd for page images. With both, on other hosts, today's partition took
28 s to copy, 18 s to index, 22 s to catch up and 37 s to verify.

## What keeps the rehearsal from being valid

In that run the busiest source ended its writers 11 ms after closing its gate, had drained at 118 ms, and had voted at 157 ms.
It then waited for a quiet source, which closed its gate about 100 ms later; the target's swap ended at about 360 ms. The
backlog kept four seconds slow, and a change of 114 s has a budget of one. Next: let quiet sources close first, and
remove round trips from the last round, which has about ten.
