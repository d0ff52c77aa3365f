# Promise check of 0.3: revert, repack, drops, the policy and restores

An independent check of issues 40 to 42, by an engineer who wrote none of that code. Neither `bin/audit` nor `lockstep chaos` runs a policy, a drop or a
restore, and no test combined these features, so the check has two tools of its own:

- [`audit_operations.py`](../testing/reproducers/operations_audit) records six writers and two readers on two tables. One table has a policy with
  ranges of 6 s and an archive; the other gains and loses partitions by hand. Both are changed, reverted and repacked concurrently. Every scan,
  every restored table and the archive must equal a state that the record allows at that time, value by value.
- `RevertAndRepackCrashMatrix` kills the lease holder, the metadata leader and a primary together, after each transition.

## Runs

PostgreSQL 15, three shards of three replicas, on a shared 32-core machine at a load average of up to 650. The clients are closed-loop.

| Run | Commit | Operations | Faults | Result |
|---|---|---|---|---|
| Audit, seed 1 | `1821cbb5` | Changes, reverts, repacks and a move | 3 kills, 2 pauses; a slow disk, a full disk, a full repository | No verdict: the script misnamed an archive file. Every change and revert committed. |
| Audit, seed 2 | `1821cbb5` | None | The restart of one node | No verdict: `repository backup` failed during a switchover. The script now repeats it. |
| Audit, seed 2 | `1821cbb5` | 33,997 statements; 9 retained changes (6 with `--relocate always`) and their reverts, 2 repacks, a move; 13 manual and 53 archived drops; 3 clusters and 4 partitions restored | 3 kills, 2 pauses; a full disk; a full repository and archive | 198 snapshots, no violation |
| Audit, seed 3 | `b51f9363`, before its last rebase | 27,749 statements; 8 retained changes (6 with `--relocate always`) and their reverts, 2 repacks, a move; 11 manual and 43 archived drops; 3 clusters and 4 partitions restored | 4 kills, 2 pauses; a slow disk; a full disk; a full repository and archive | 163 snapshots, no violation |
| Crash matrix | `5175937b`, before its last rebase | 7 crashes in a retained change of two tables with moves, 5 in its revert, 6 in a repack | 54 kills | All 18 passed |

## Promises

| Promise | Check | Result |
|---|---|---|
| A revert keeps every write, and returns each unwritten value exactly (P5) | Lossy conversion with `DROP COLUMN`, a hidden column, inverse DDL; with moves, the policy and manual drops | Holds, after the first two findings below |
| No query sees two schemas or half of a cross-shard write (P1, P2) | Every scan; the types of both tables after each crash | Holds |
| Faults end no retention; nothing is left over (P8, P9) | Every revert must commit; `verify` | Holds. A disk that was full for 15 s did not end the retention either. |
| Partitions that are created or dropped during a retention stay so | The record | Holds |
| A repack loses nothing, and continues through faults and drops | Both tools | Holds |
| A `DROP` waits for a reader, obeys `lock_timeout`, and has no effect until then | Each manual drop, also during changes | Holds |
| No drop delays a statement for over 1 s | Before the faults, beside an idle reader and a backup | The slowest statement took 0.31, 0.30 and 0.12 s |
| Every acknowledged row is in the table or the archive; the ranges are right | Table and archive, read with `zstd`, against the record | Holds |
| `--window` confines the vote | The times of a retained change's events | Holds. Bulk work outside the window was not checked. |
| `--notify` delivers in order, with the outcome | A receiver that answers a fifth with 503 | Holds. A reverse change has neither a URL nor a window. |
| A restore gives the state at its point, never a later one | Points during a retention with moves, a repack and a hidden column | Holds. The restored clusters passed `verify`, and accepted writes to every range and a change. |
| A partition is restored into a running cluster | Four concurrent restores under load | Holds |
| A full repository stops no writes | 14 s | Holds |

Not checked: S3, adopted servers, network partitions, lost disks, the expiry of a retention, rejected rows, wrong clocks, and faults during a restore.

## Findings

| Finding | State |
|---|---|
| A revert dropped a partition's own index or constraint | [Refused now](bugs/revert-local-objects.md) |
| A statement with two `UPDATE`s moved a row unnoticed, which lost its old values | [Fixed](bugs/revert-row-movement.md#two-updates-in-one-statement) |
| `repository backup` exits with 2 if a shard is in an election | Known issue |
| A change with moves is refused with `40001` if a partition is dropped during its submission | Known issue |
| A range that expires during a retention is archived in the new schema, so no revert recovers its old values | Documented |
| On the most loaded machine, the handoffs of one revert missed their timeouts for over 2 minutes | It committed |

Two leads were dismissed:

- **Concurrent partition restores discard each other's staging.** Each export has a directory with its own UUID, and only a node's start and stop delete all of them.
  Four concurrent ones gave the right rows.
- **279 unclassified `40001` in a chaos run with repacks.** That history was not found, so this is an inference. An earlier one of the same size without a repack (41,287 operations) has 257 of two kinds that
  REPEATABLE READ gives without any change: a concurrent update, and a cross-shard commit since the snapshot. In the audit, the autocommit clients got none in either finished run.

## After the last fixes

The audit ran three more times with seed 1, the first two beside `bin/test`. No snapshot, restored table or archive differed from the record.

| Commit | Statements; snapshots; committed changes | Result |
|---|--:|---|
| `a595d09e` | 30,610; 173; 4 | A change was aborted by [a race in the trigger guard](bugs/trigger-guard-race.md), which is fixed. Too few changes ran for the four restores that the audit requires. |
| `838c8e5f` | 40,419; 159; 6 | Again too few restores. **One `DROP` ended before its reader's `COMMIT`,** which is not explained with certainty; see below. |
| `838c8e5f` | 42,434; 182; 29 | No violation; ten restored tables |

The audit assumed that the reader's `COMMIT` fails if a fault or a swap has ended its session. A gateway ignores the loss of a session without writes at a `COMMIT`, so that check can give a false alarm. By the neighboring
log lines, that drop was within seconds of a primary's kill and of a revert's swap. The check is unchanged, and now logs its time.

## "Done when"

| Issue | Condition | Result |
|---|---|---|
| 40 | Works under load; the simulator and `chaos` include groups, reverts and repacks | Holds |
| 40 | An independent test with faults at every phase | Was missing; the crash matrix is that test. It takes 12 minutes, so `bin/test` omits it. |
| 41 | Ten points equal the record, through faults and a change with moves | Holds: `PointInTimeRestoreTest`. Its clients only insert; the audit adds updates and deletes. |
| 41 | 250 MB/s for backup and restore, shown on separate machines | Not shown |
| 42 | A week with readers, a backup, a change and faults | `PolicyWeekTest` checks the ranges and the rows, but no delay. The audit checks the delay, only without faults, because a failover takes longer than 1 s. |
