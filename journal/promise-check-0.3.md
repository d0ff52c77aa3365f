# The promise check of the main job, for release 0.3

**Question.** Do the [promises](../docs/guarantees.md) hold for moves, added moves, the ordered handoff, changes of several tables, batched reads and
receipts, under slow, full and lost hosts? The author of this check wrote none of that code.

**Result.** No run lost a write, repeated one or returned a wrong row or schema. The audit's check of P4 failed five times, each time for a command that
[lacked the processor time to connect](#findings). That is not fixed.

## Runs

All ran on one 32-core machine with PostgreSQL 15, at load averages of 70 to 690 from other work. Clients were closed-loop, with a few hundred operations per second.

The *zoned* runs have nine shard hosts on loopback addresses in three zones, each with a volume of its own. A script outside the repository runs
`bin/audit --cluster` beside these:

- 12 clients with counters of their own on two tables, which know the value that each write must return, and 120 that send a cross-shard read after each fault of a shard node.
- Consecutive changes of both tables, as rewrites and in place, mostly with `--relocate always`. An index expression stalls one shard's builds, so that the coordinator adds moves.
- Kills and pauses of a node, two nodes, a zone, the lease holder, and a source or target in its vote; a full disk; a disk of 20 writes/s; 0.2 processors.
- A record of `status` and of both dashboards' JSON resources.

| Run | Commit | Operations | Faults | Committed, aborted | Added moves | Violations |
|---|---|--:|--:|--:|--:|---|
| Zoned 1 | `7e6fdd20` | 21,910 | 15 | 17, 6 | 0 | 0. The audit did not finish, because the script gave it a URL that JDBC cannot use; its operations are not counted. |
| Zoned 2 | `7e6fdd20` | 37,361 | 11 | 10, 6 | 3 | Two false alarms of the audit, below |
| Zoned 3 | `ca39d8e0` | 56,259 | 17 | 14, 5 | 15 | P4: 4 |
| Zoned 4 | `ca39d8e0` | 159,547 | 18 | 24, 9 | 38 | 0 |
| `chaos --seed 101 --shards 6 --duration 4m` | `7e6fdd20` | 37,775 | 44 | 9, 1 | | 0 |
| `chaos --seed 102 --duration 150s` | `ca39d8e0` | 26,301 | 19 | 12, 0 | | 0 |
| `audit --adopted --shards 3 --clients 24 --seconds 75` | `ca39d8e0` | 24,943 | 8, and server crashes | 6, 0 | | P4: 1 |

## Promises

| Promise | Result |
|---|---|
| P1, P2: only committed schemas are visible, and one at a time, also across two tables | Held |
| P3: a reported decision is final, and every shard stores it | Held |
| P4: no UNKNOWN while a quorum has existed for 60 s | Failed for `wait --quorum-timeout 5s`. `status` and the dashboard never gave UNKNOWN, and every vote ended in time. |
| P5: each acknowledged write is stored once, and no failed one | Held |
| P6, P7, P8: fencing, refusal of a second change, no leftovers | Held. Shards rejected a resumed coordinator's steps. |
| P9: reads are fresh, complete and atomic, batched ones too | Held. The longest operation of a zoned run's own clients took 42 s, at a load average of over 300. |
| [A write in flight at a failover gets its result](../docs/data-path.md#lost-replies) | Held. The script's and `chaos`'s 18 errors `40003` all followed a wait of 30 s. |
| [Builds leave a slow or full shard, and a move gets another target](../docs/moves.md#moves-during-a-change) | Both occurred, in changes that committed. |
| [Sources of added moves close their gates first](handoff-order.md) | In the logs of two changes, those three sources closed theirs 80 to 200 ms earlier. |
| [A full disk refuses a change, or makes it wait](../docs/operations.md) | Held; none aborted with `53100`. One client's `COPY` got it, on a volume without a free block. |
| [A zone can be lost](../docs/replication.md#zones) | Held in eight losses. The longest operation took 3.5 to 18 s, so these runs do not confirm the goal of 4 s. |
| [Limited handshakes](connection-bursts.md) | The bursts of reads were complete, or failed with a transient error. Their duration was not compared. |
| `status` and the dashboard report the decision, the owners and stopped nodes | Held. Neither reported RUNNING after a client had seen the new schema, allowing for the dashboard's cache of 1 s. |

**Not checked:** the page in a browser; the accuracy of percentages, remaining times and latencies; moves for steal time, hot rows or a midnight;
peak load; network partitions in the zoned runs, where a pause stands for the isolation of a zone.

## The checks can fail

| Checker | Injected | Reported |
|---|---|---|
| The audit | Nine edits of a recorded history | A violation of each of P1 to P9; none without the edits |
| `chaos` | Seven edits of a recorded history | P1, P2, P3, P5, P6, P8 and P9 |
| The script | Rows changed and deleted behind its clients, and false replies | Lost and repeated writes, stale and partial reads, mixed schemas, wrong decisions and wrong node states |

## Findings

| Finding | Cause | State |
|---|---|---|
| UNKNOWN from a healthy cluster | A command's timeout includes the loading of its own TLS and RPC classes. With 0.15 processors, `wait` gave UNKNOWN at 5 s and COMMITTED at the default of 30 s. | Known issue `starved-command`. The audit keeps its 5 s. |
| `bench` failed beside a dead node | [A disk counter](bugs/bench-fails-beside-a-dead-node.md) | Fixed, and confirmed on a cluster with both builds |
| The audit reported P8 for a change of several other tables | It did not know the ids `ID#2` | Fixed; `FinalStateReaderTest` |
| The audit reports `53100` as an undocumented error | It does not know that a disk was filled | The script accepts that one error. |
| A change took 176 s, because its handoffs failed repeatedly | At a load average of 250, drains and votes exceeded their 500 and 700 ms | It committed. That is the documented repetition. |
| A primary whose disk had filled was cloned | `pg_rewind` failed on the full volume | Known issue `full-disk-clone` |
| A stall of 8.8 s with two paused nodes | In six such faults the longest operation took 3.8, 4.7, 4.7, 6.6, 13.8 and 14.8 s; the first three had the lowest load average. In the 13.8 s, elections began after 2.7 s; the slowest primary then needed 1.8 s until its promotion, 2.2 s for its first commit and 2.9 s to start its services. | No cause found that is specific to two nodes |
| "all 2 sessions" at a prepare; an ERROR from a deposed source; unlimited cancel connections | Read in the code, and not reproduced. The ERROR is no vote against the change. | Known issues |

## After the last fixes

One run each at `838c8e5f`, after which only documents and a log line of the operations audit changed. They shared the machine with that audit, and at first with `bin/test`. None found a lost or repeated write, or a wrong row or schema.

| Run | Operations | Faults | Committed changes | Result |
|---|--:|--:|--:|---|
| Zoned | 77,276 by the script's clients | 24 | 33 | The script's checks found no violation. **`bin/audit` gave no verdict:** its final read of the shards met a planned switchover, and it does not repeat that read. |
| `chaos --seed 102 --duration 150s` | 35,383 | 22 | 16 | **One violation of P9:** on a full disk, a change was refused with PostgreSQL's own `53100`, which names no node. It had no effect. Known issue `full-disk-refusal`. |
| `audit --adopted --shards 3 --clients 24 --seconds 75` | 41,750 | Kills, pauses and server crashes | 9 | No violation |

`bin/check-upgrade` from `db3fff21` passed at that commit too.
