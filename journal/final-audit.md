# Independent audits on 120 shard machines

The chaos command runs on one machine, without power loss or one-way partitions, and was written with the
system. These audits used separate clients and a separate checker, which share no code with Lockstep and are
not in the repository.

**Five runs found no lost write, wrong answer or mixed schema. They found the availability faults under
[Fixed](#fixed) and [Open](#open). The last run, of `79a3ed2`, failed one check: P4 by 1.7 s, if its 60 s count
from the start of the metadata processes instead of from the quorum.**

## Method

- **Cluster.** 120 shard machines in replica triples, 5 metadata machines and 3 coordinator machines, all with
  2 cores, and 3 gateway machines. PostgreSQL 15. The speed of these virtual machines varies by up to 2x.
- **Load.** `lockstep bench` offered 5,000 writes/s to a table of 2,000 partitions, and changed it by copy, in
  each half of a run. With the recorded clients, that overloaded the busiest triple: the median write took 3 to
  14 s before any fault.
- **Recorded clients.** 180 closed-loop JDBC connections used another table of 2,000 partitions: inserts, updates,
  upserts, deletes, COPY, batches, point reads, scans, aggregates and cross-shard transactions. 120 of them each
  wrote to one shard. Each write appends a unique token to its rows, so the final value gives the order of all
  writes, and every read must be a prefix of it.
- **Changes** of that table ran consecutively, by copy and in place. Each redefines a column as its own
  number, so every returned row names its schema. Some were invalid, cancelled, postponed with a competing
  change, submitted after a status request for their id, or run with `--recovery abort`.
- **Faults of the first half.** Power loss, which drops unsynced writes, of one or two hosts of a triple, of all
  metadata hosts, of all shard hosts, and of all 131 servers. Three shard hosts and one metadata host returned
  with an empty disk; two and one with a 100 s old one. Two two-way and two one-way partitions of 13 s. Pauses of
  a shard host, a gateway and all metadata replicas. A gateway crash. Clock steps of 5 and 10 minutes on 7 hosts.
  Meanwhile the lease holder was killed 11 to 15 times, and paused for 30 s 4 to 7 times.
- **The second half** ran the [scenarios](#scenarios), and two power losses of all shard hosts 9 s apart.
- A wrapper logged each node's start and exit status, and wrote a heartbeat every 0.5 s.

The first two runs were smaller: 48 clients on 240 partitions, coordinators on the clients' machine, and no COPY,
old disks or clock steps.

| | The checker requires that |
|---|---|
| P1 | a visible schema is committed, and not older than the last reported commit; each shard ends with the last committed column and index |
| P2 | an operation sees one schema, and a connection sees them in order |
| P3 | no reply contradicts a final one, also when requested again at the end; each shard stores exactly the commits |
| P4 | status answers within 60 s of the fault or the restart of the metadata processes, and is final for a change that was voting or lost a shard |
| P5 | an acknowledged token is present once, a failed one is absent, and one of unknown outcome is on all of its rows or none |
| P6 | no applied step in a shard's audit log has an epoch below an earlier or the stored one |
| P7 | a competing change is refused |
| P8 | no namespace, trigger, function, index, marker or prepared transaction remains at the end; no schema version or aborted id is reused |
| P9 | reads are complete and not stale; errors are transient; aborts have a documented cause; the replicas' checksums, read from PostgreSQL, are equal; each request is answered within 99 s, unless its gateway lost power |

The records of `14a5a99` and `79a3ed2` were each corrupted in 25 ways, at least one per promise. The expected check
failed each time. P4's already failed in them, so it was also shown on a 6-shard record in which it passed.

Not covered: adopted servers, backups, PostgreSQL 18, 60,000 writes/s, partitions created during a change, failed
intent writes, and the order of intent and marker. P6 relies on the shards' own log.

## Results

| Commit | Seconds | Operations | Commits by copy, in place | Aborts | Epochs | Fenced steps rejected | Failed checks |
|---|--:|--:|--:|--:|--:|--:|---|
| `a30e157` | 363 | 198,932 | 16, 17 | 6 | 14 | 0 | none |
| `3067055` | 490 | 176,885 | 9, 13 | 9 | 16 | 119 | P4 once; 3 of 360 replicas unreadable on a lost machine |
| `14a5a99` | 1,361 | 1,102,605 | 15, 18 | 16 | 29 | 3 | P4 twice |
| `fd59322` | 1,278 | 1,054,025 | 10, 11 | 14 | 27 | 229 | P4 once |
| `79a3ed2` | 1,235 | 981,254 | 11, 14 | 16 | 24 | 126 | P4 once |

The last two runs used the same machines. The benchmark checks its own tables, of 5 to 7 million rows:

| Commit | Its change during the faults | Its change after the scenarios |
|---|---|---|
| `a30e157` | Committed, no violation | |
| `3067055` | Aborted (open item 4); unverified, because the check met a metadata outage | |
| `14a5a99` | Committed in epoch 24, no violation | Committed, no violation |
| `fd59322` | Aborted by cascading failovers, no violation | Cancelled (open item 5); unverified |
| `79a3ed2` | Committed in epoch 20, no violation | Committed; unverified |

Those last two checks had not finished when the run ended, 1 and 4 minutes after the change.

### Scenarios

Seconds until a client received ABORTED, unless stated otherwise. In the rows with a bare majority, all metadata
hosts lose power and two stay unreachable; the times count from the start of the processes, and the quorum formed
after the time in parentheses.

| Scenario | `3067055` | `14a5a99` | `fd59322` | `79a3ed2` |
|---|--:|--:|--:|--:|
| All coordinators are paused when a vote opens | 40.3 | 41.5 | 41.4 | 41.4 |
| A triple is lost during a copy, and all coordinators are down | | 48.5 | 49.1 | 49.4 |
| A triple is lost, with a bare majority | 62.8 (12.2) | over 62.6 (25.8) | 60.2 (12.4) | 61.7 (13.8) |
| The same without coordinators | | 66.6 (17.3) | 59.1 (9.6) | 59.7 (10.2) |
| All shard hosts lose power and 6 do not restart; from the restart | | 44.0 | 44.1 | 44.0 |
| Longest time for a statement on a silent triple to fail | 70 | 59 | 30 | 30 |
| Longest operation across a 12 or 13 s partition of a gateway | over 100 | 28 | 16 | 27 |

In `14a5a99` and `fd59322` the lease holder was also paused for 30 s as it opened a vote, and its successor aborted.
In `79a3ed2` the script missed that vote. In a further record of 60,132 operations, with no failed check, the pause
took effect but the change had the default recovery policy, so the successor committed.

## Fixed

- **A request to a silent triple never ended.** In a trial, 36 of 48 clients reached their 100 s timeout, and their
  transactions blocked the next change. Only a failover closed a link, and TCP keepalive does not run while data is
  unacknowledged (`d087b7e`).
- **It then took 70 s to fail instead of 30 s.** The [first fix](silent-peers.md) left 50 s on session links: their
  failure was encoded as a message, which dropped the time of the last contact. Its test used only the write
  link (`fd59322`).
- **Eight clients waited for 100 s after a 12 s partition of their gateway** (`1d604f2`). A client without keepalive
  still waits for its own timeout when the gateway's host loses power, as [documented](../docs/gateway.md#failures).
- **An open vote needed a coordinator to end** (`6d957c2`), and so did a change that lost a shard (`282df11`).
- **A restarted bare majority took up to 26 s to answer**, against 6 s in a local test. Its new JVMs were CPU-bound
  under the retries of all nodes, and the optimizing compiler took a third of that CPU time. Without client load,
  disabling it alone gave 13.4 s instead of 20.8 s, in one trial each. `fd59322` also adds a backoff.

## Open

1. **P4 is missed by up to 1.7 s if it counts from the start of the metadata processes**, as this checker does.
   From the quorum, as the promise is worded, the longest time was 49.5 s.
2. **An overloaded primary can be replaced without a fault.** In `fd59322` two such failovers in a row aborted a
   change at 98.6%. With the [longer timeout after a promotion](failover-under-load.md#cascading-failovers), the
   busiest shard still had three in the first half of the last run, but they aborted nothing. Two came 3 s after a
   takeover, whose coordinator did not know of the promotion.
3. **A rollback has no time limit while other shards are down.** With 6 hosts down, 3 or 4 healthy shards still had
   objects of the change about 17 s after its abort. Cross-shard transactions that wait for a lost shard hold their
   locks for 30 s and overlap, and the cleanup terminates none. Nothing remained after the hosts had returned.
4. **In `3067055` one agent stopped without a message after a power loss**, and three shards had no primary for
   3 minutes. The [cause is unknown](silent-agent.md). It did not recur in 2,465 starts then, nor in the 2,529 agent
   starts of the last three runs, in which every exit of an agent was an injected one.
5. **In `fd59322` a change on the overloaded shard had not finished after 4 minutes**, although all rows were copied.
   It was cancelled and not diagnosed. The same change took under 150 s in the two other runs.
6. **The gateway's 30 s do not bound every operation.** In the last run, four writes took 58 to 79 s and succeeded
   after a partition ended, and one COPY failed after 52 s. They probably waited for rows that a prepared
   transaction had [locked](../docs/data-path.md#cross-shard-transactions).

## Review of the changed tests

Every change to an existing test or checker from `620a5df` to `3067055` and from `40b7c58` to `79a3ed2` was read,
and the refactoring of `CrashMatrixTest` between them. No fault test lost a safety assertion.

| Test | Assessment |
|---|---|
| `RepeatedSwapTest` | As strict as `noInsertReachesOnlyARetiredTable` before `d7c8997`: 64 inserters, 100 swaps, no tolerated error. It compares ids instead of a count. |
| Crash matrices | Stricter: the kill follows the breakpoint without a wait. |
| `ChangeFailoverTest` | Now promotes a standby with at least 1,000 writes not yet replayed into the shadow. |
| `MetadataDiskLossTest`, failover simulation | Stricter: no explicit witness update, and rollbacks of any age. |
| `DecisionCheck`, `TimeoutCheck` | The same P4 bound. `TimeoutCheck` no longer excludes the time without a coordinator. |
| `NetworkPartition` | Changed twice. It cuts the same links, and delays the others less. |
| `ThrottleTest` | The same limits for the new controller. It now waits for the full worker count after a resume. |
| `DifferentialDdlTest`, `ShardIsolationTest`, adopted swaps | Slightly weaker in `3067055`; since restored. Only the order of equivalent generated index names is ignored. |
| `AdoptionTest` | `43e5b94` changed its DDL to avoid a deadlock, which was weaker. `fd59322` fixes the swap and restores the DDL. |
| `TimeoutTrackerTest` | A changed expectation, still exact: up to 5 s of each loss of quorum now count toward the timeouts. |
| Change simulation | One more fault target, so seeds give different runs than before. |
| `ClusterCommandTest` | As strict: it finds the shared memory segment by its id instead of its creator's pid. |
