# Checking the promises on real processes

The simulator covers the state machines. It does not cover PostgreSQL, the gateway, the connection
pools or the supervisor, and both bugs below were there. The checker's author wrote none of the
protocol, replication or data path code before this audit.

## Design

**Seeing each shard's schema.** A gateway sends one row description for a cross-shard result, so column
names cannot reveal a mixed read. Each change instead redefines the column `marker` as its own number.
The result type never changes, and every row names the schema of the shard that produced it.

**Checking rows.** Written values are unique, so the zone algorithm of Gibbons and Korach decides
linearizability per key in O(n log n). A general search is exponential in the writes of unknown outcome,
which stay open forever; one run had 133 operations with an unknown outcome.

**Partitions without root.** Packet filters and network namespaces need privileges. A proxy for each
pair of nodes needs about 100,000 ports for 130 nodes. We use one proxy per destination port (780),
and identify a connection's source through `/proc` only during a partition. Held bytes arrive after
the partition heals, which also produces delayed messages.

## Can it fail?

The first runs had no violation, which proved little. We removed mechanisms from a copy of the sources
and ran 3 shards for 40 to 150 s, once each:

| Removed | First attempt | Second attempt |
|---|---|---|
| Version gate | 14 violations of P2 | |
| Final drain | 50 violations; those printed were P5 | |
| Synchronous replication | **0** | 45; those printed were P5 |
| A primary's check of its lease | **0** | 1 of P5 |

Clients that use all shards soon wait for the failed one, and then nobody observes the deposed primary.
So 12 clients are pinned to one key and one gateway, and one kind of partition puts a gateway on each
side. That was in the first attempt and was not enough: the pinned writers only updated, and a later
update hides a lost one. They now insert too. In the first attempt without the lease check, the isolated
shard happened to be PREPARED, and stopped serving for that reason. Stale reads remain the weakest
check: it needs a failover during one particular kind of partition.

## Bug 1: a backend that never sees a new partition

The run without the version gate also had ten inserts fail with 23514, `no partition of relation
"chaos" found for row`, during 1.4 s after the partition's creation had been acknowledged. The mutation
was the obvious suspect, but inserts from the same client succeeded in between, so the fault was in one
pooled backend.

We attach partitions with `ATTACH PARTITION`, because it waits for no reader. If it commits while a
backend builds the table's partition list, that backend consumes the invalidation and then caches the
old list. It rejects inserts into the partition, and **its SELECTs omit the partition's rows without an
error**. On plain servers, with new sessions started within 2 ms of the commit, stale sessions of 200:

| | 15.20 | 18.6 |
|---|---|---|
| 17 partitions | 0 | 3 |
| 300 partitions | 75 | 86 |
| 300, a second invalidation at once | 26 | 34 |
| 300, a second invalidation after the racing statements ended | 0 | 0 |

| Option | Against it |
|---|---|
| ACCESS EXCLUSIVE on the parent | One long reader blocks the creation of the next day's partition |
| Wait for all running statements, then invalidate | The same, and the shard holds back newer statements meanwhile |
| Invalidate again after a fixed delay | Wrong whenever a backend is descheduled for longer |
| Abort the transactions that overlap | 40001 at every partition creation |

`PartitionCacheRefresh` invalidates again after 20 ms. A connection in use throughout that interval is
closed on release, and a session whose statement spans it gets another invalidation before its next
statement. The cost is 20 ms for each catalog update that adds partitions to a shard. Applications
connected directly to an adopted server get only the second invalidation.

Four tests that raced clients against partition creation all passed without the fix, and were
discarded. The test that remains is deterministic: the attaching transaction locks `pg_class`, which
stops a backend in the middle of the build. It then failed *with* the fix, and showed a second defect: an
open transaction processes invalidations only when it takes a lock that it does not hold, so a prepared
statement missed the partition with no race at all. Such a transaction now takes one extra lock.

## Bug 2: a rewound standby that waits forever

The first run at 120 shards and 2,000 partitions (seed 120) stopped after 12 minutes, 115 faults and 30
changes. A killed primary had rejoined by `pg_rewind` and still answered "the database system is
starting up" four minutes later. Its shard had two copies and no warning was logged. That run did not
keep PostgreSQL's logs; runs now do.

We reproduced the same symptom on two plain servers. The last common checkpoint had its redo point in an
earlier WAL segment than its record, and the new primary had recycled that segment. `pg_rewind` deleted
the local copy and reported success, and recovery waited for the segment. The supervisor allowed
unlimited time in that state, because crash recovery can be long.

The agent now checks for the redo segment after a rewind, and clones if it is missing;
`ShardReplicaTest` covers that. Since the original cause is inferred, it also clones when the title of a
rewound server's recovery process shows no new segment for 60 s. That second path has no test.

The run also reported a false violation of P1: it stopped without waiting for the last change, whose
schema clients had seen. It now waits for that outcome.

## After the fixes

Seed 7 (commit 6d5ebe6, with the fix of bug 1) ran 102 changes on 3 shards through 163 faults. Seed 121
(the same, plus the 60 s fallback of bug 2) ran 43 changes on 120 shards and 2,000 partitions through 190
faults in 17 minutes; the target was 30. Neither had a violation. Every abort was intended, except for two
submissions that received UNKNOWN and then `never submitted`. So no run reached the shard timeout or the
vote timeout.

## Observed and not changed

- A statement can take longer than a minute to fail when faults on different nodes follow each other;
  the longest was a scan of 108 s.
- 527 steps that arrived without a metadata quorum each logged a stack trace.
