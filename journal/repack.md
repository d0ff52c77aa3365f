# Repack: one change, and a local swap per partition

## Problem

`VACUUM FULL` and `REINDEX CONCURRENTLY` were refused with the advice to copy the whole table, which needs a second copy of every
partition. A repack must fit into the space of one partition per shard, outlive its command, and fail no client.

## Options

Only the chosen one was built. The others fail a requirement, so they have no measurements.

| Option | Why not |
|---|---|
| A copy of the table with the identity mapping | P1 keeps every old partition until the decision: 333 GB per node instead of 20 GB. |
| A series of changes, each a move of one partition per shard to its own shard | 17 rounds at the reference size, each with a vote of 120 shards and a new schema version, which gives `40001` to the open transactions on every shard. The series needs a durable driver of its own. |
| Exchange the files in `pg_class` | It would lock only the partition, and keep its OIDs. But it writes to the catalogs directly, and the copy must have the same dropped columns, which the shadow omits. |
| **One change whose shards replace their partitions before the vote** | Chosen |

A rebuilt partition has the same rows and definition, so no atomicity between shards is needed. The change exists for its id, controls,
window and table slot. Its COMMIT publishes no version. Each partition is an ordinary copy whose shadow omits all other partitions.

## What the missing version costs

A new version is what keeps an old snapshot from reading a copy, in which rows are frozen or have other transaction ids (H33).
Without one, the swap must wait until every snapshot includes the start of the mirror. The test shows the case: a snapshot that has not
touched the table still counts 1,000 rows where the copy has 900.

The partition policy also relies on the version: it closes a partition with triggers that no copy gets, and drops it only at the version
that it exported. A repack would have reopened such a partition unnoticed, and a later write would have been dropped with it.
This was found by reading, not by a test. A repack now skips closed partitions, and checks again under the swap's lock.

## Wrong guesses

- An idle READ COMMITTED transaction was expected to hold no snapshot. With the extended protocol its unnamed portal keeps one, so it
  delays the drain as well as the swap.
- `DETACH PARTITION` needs ACCESS EXCLUSIVE on the parent. The repack of an old partition therefore briefly stops the shard's writers of today's.
  The exchange of files is the way to remove that.

## Under faults

`lockstep chaos --no-resource-faults --seed 11 --duration 150s`, with the weight of repacks raised from 1 to 21, ran on a saturated machine. All 12 changes
committed, 6 of them repacks, under 35 faults and 40,024 successful operations, with no violation. The [benchmarks](../docs/benchmarks.md#repack-retention-and-revert)
have its speed and the write latency on one machine.
