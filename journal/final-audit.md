# Independent audit on 120 shard machines

The chaos command runs on one machine, without power loss or one-way partitions, and was written with the
system. This audit used separate clients and a separate checker, which share no code with Lockstep and are
not in the repository.

**It found no lost write, wrong answer or mixed schema. It found one hang, which is fixed, and the
availability and timing problems under [Open](#open).**

## Method

- **Cluster.** 120 shard machines in replica triples, 5 metadata machines and 3 gateways, on PostgreSQL 15.
  The clients, one gateway and the 3 coordinators shared a machine, so no partition separated coordinators.
- **Load.** `lockstep bench` offered 5,000 writes/s to a table of 2,000 partitions, with one throttled copy.
- **Recorded clients.** 48 closed-loop JDBC connections used a table of 240 partitions: inserts, updates,
  upserts, deletes, point reads, scans, and cross-shard statements and transactions. Each write appends a
  unique token to its rows, so the final value gives the order of all writes, and every read must be a
  prefix of it.
- **Changes** of that table ran consecutively, by copy and in place. Each redefines a column as its own
  number, so every returned row names its schema. Some were invalid, cancelled, postponed with a competing
  change, or run with `--recovery abort`.
- **Faults in both full runs.** Power loss, which drops unsynced writes, of single shard hosts, of all 5
  metadata hosts, of 117 shard hosts, and of those 122 together. Power loss of two hosts of a triple, one
  of which returned with an empty disk. A gateway crash. A two-way and two one-way partitions of 12 s.
  Pauses of a shard host, a gateway and all metadata replicas. The lease holder was killed 7 times, and
  paused for 30 s 3 or 4 times.

| | The checker requires that |
|---|---|
| P1 | a visible schema is committed, and not older than the last reported commit; each shard ends with the last committed column and index |
| P2 | an operation sees one schema, and a connection sees them in order |
| P3 | no reply contradicts a final one, also when requested again at the end; each shard stores exactly the commits |
| P4 | status answers within 60 s of the restart of the metadata processes, and is final for a change that was voting or lost a shard |
| P5 | an acknowledged token is present once, a failed one is absent, and one of unknown outcome is on all of its rows or none |
| P6 | no applied step in a shard's audit log has an epoch below an earlier or the stored one |
| P7 | a competing change is refused |
| P8 | no namespace, trigger, function, index, marker or prepared transaction remains |
| P9 | reads are complete and not stale; aborts have a documented cause; the replicas' checksums, read from PostgreSQL, are equal |

A clean record of 45,058 operations was corrupted in 15 ways, at least one per promise. The expected check
failed each time.

Not covered: adopted servers, backups, COPY, rolled-back disks, clock jumps, the order of intent and marker,
and the reuse of ids. P6 relies on the shards' own log.

## Results

| Commit | Seconds | Operations | Commits by copy, in place | Aborts | Epochs | Fenced steps rejected | Failed checks |
|---|--:|--:|--:|--:|--:|--:|---|
| `a30e157` | 363 | 198,932 | 16, 17 | 6 | 14 | 0 | none |
| `3067055` | 490 | 176,885 | 9, 13 | 9 | 16 | 119 | P4 once; 3 of 360 replicas unreadable |

In the first run the benchmark's change survived every fault and committed in epoch 14, with no violation
in 5,534,940 rows. In the second it aborted (item 1 below), and its own check then failed during a metadata
outage, so its table is unverified. The test environment also lost one shard machine for good near the end;
the two remaining replicas of those three shards were equal.

The second run added two scenarios:

| Scenario | Outcome |
|---|---|
| All coordinators are paused when a vote opens | The agents abort the change after 40.3 s |
| All metadata hosts lose power, 3 are reachable again, and a triple is partitioned for 76 s | ABORTED 50.6 s after the quorum formed, which is 62.8 s after the processes started |

## Fixed

- **A request to a silent triple never ended.** In a trial of the second scenario, 36 of 48 clients reached
  their 100 s timeout. Transactions stayed open on healthy shards and still blocked the next change 42 s
  after the partition ended. Only a failover closed a link, and TCP keepalive does not run while data is
  unacknowledged. With the probe of `d087b7e` every client got a reply, and the next change committed 8 s
  after the partition.
- **An open vote needed a coordinator to end**, although P4 has no such condition (`6d957c2`).

## Open

1. **One agent stopped without a message after a power loss.** It logged its start and nothing else, and its
   port refused connections 0.3 s and 32 s later. The two other hosts of its triple had restarted too, so
   they waited for it, as [documented](../docs/replication.md#old-and-empty-disks). Three shards had no
   primary for about 3 minutes, until the next restart, and three changes aborted. There was no JVM crash
   file, and 2,465 further starts on 116 machines did not reproduce it. The cause may be Lockstep or the
   test environment. No service manager supervised the agents. See [the review](silent-agent.md).
2. **Fixed since: P4 was missed by 2.8 s if it counts from the start of the metadata processes**, as this
   checker does (4.9 s in the trial). A restarted bare majority took 12 s to form a quorum, and the 45 s
   shard timeout runs only then. It [now takes 6 s](shard-loss-monitor.md#a-restarted-bare-majority).
3. **Fixed since: a change that lost a shard while it copied needed a coordinator to abort.** The
   [metadata replicas abort it](shard-loss-monitor.md), and `TimeoutCheck` no longer excludes that time.
4. **Fixed since: operations on a silent triple took up to 70 s to fail**, against a documented hold of
   30 s. The hold now [includes the detection](silent-peers.md#a-silent-shard).
5. **Fixed since: eight clients waited for their 100 s timeout** from the start of a 12 s partition that
   isolated a gateway. Its keepalive closed their sockets after 11 s, which was
   [reproduced](silent-peers.md#a-partitioned-client).

## Review of the changed tests

Every change to an existing test or checker from `620a5df` to `3067055` was read, and the later refactoring
of `CrashMatrixTest`. No fault test lost a safety assertion.

| Test | Assessment |
|---|---|
| `RepeatedSwapTest` | As strict as `noInsertReachesOnlyARetiredTable` before `d7c8997`: 64 inserters, 100 swaps, no tolerated error. It compares ids instead of a count. |
| Crash matrices | Stricter: the kill follows the breakpoint without a wait. |
| `ChangeFailoverTest` | Now promotes a standby with at least 1,000 writes not yet replayed into the shadow. |
| `MetadataDiskLossTest`, failover simulation | Stricter: no explicit witness update, and rollbacks of any age. |
| `DecisionCheck` | The same P4 bound, with no condition on coordinators. For the new `TimeoutCheck`, see item 3. |
| `NetworkPartition` | Cuts the same links, and no longer stalls existing links within one side. |
| `ThrottleTest` | The same limits for the new controller. It now waits for the full worker count after a resume. |
| `DifferentialDdlTest` | Slightly weaker: after a type change it compares the parent of a partition index instead of the number in its name. |
| Adopted swaps | Slightly weaker: the retry also accepts 40001, and one blocker in `AdoptionTest` takes a lock instead of reading. |
| `ShardIsolationTest` | Slightly weaker: a refused query could consume a sequence value. Since restored. |
