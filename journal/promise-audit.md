# Independent audit of the promises

The auditor wrote none of the code. The clients and the checker use Python and psycopg 3, share no code with Lockstep,
and are not in the repository.

## Method

One machine ran 3 shards of 3 replicas, 5 metadata replicas, 3 coordinators and 2 gateways, with PostgreSQL 15 and default
settings. The table had 6 partitions and 800,000 rows at the start, 600,000 of them in the busiest partition.
Thirteen closed-loop clients recorded each operation, its reply and its interval:

- Four insert, update, delete, reinsert and read groups of 50 rows, about 90% in one partition. Some groups span shards.
  Some operations use a savepoint, REPEATABLE READ, a rollback or a transaction of 1.5 s.
- Three transfer amounts between shards and add a ledger row. Two read the sum by aggregate, by scan and in REPEATABLE READ.
- Four update, upsert and read two counters. In run 3 one more updates 1,000 rows at a time, to cause incremental builds.

Each change redefines one column as its own number, so every returned row identifies its schema. Three threads killed or
paused nodes concurrently: 1 or 2 shard nodes; the leading coordinator or all 3; a gateway or 1 to 3 metadata replicas.
Runs 2 and 3 postponed most copies for 35 s, preferred the moments of open watermarks and cutovers for faults, and paused
the leading coordinator for 30 s. Run 3 also emptied one metadata disk.

| Promise | The checker requires that |
|---|---|
| P1, commit everywhere or nowhere | every visible schema was committed and is not older than the last reported commit; each shard ends on the last one |
| P2, one schema | an operation sees one schema, and a connection sees them in order |
| P3, durable decisions | no reply contradicts a final one, also at the end; each shard stores exactly the commits |
| P4, an answer in 60 s | another state follows UNKNOWN within 60 s, and a final one follows APPLYING; every change ends |
| P5, no lost write | every reply and every final row in PostgreSQL matches a model; failed writes have no effect, and unknown ones are atomic; balances match the ledger |
| P6, fencing | the epochs of applied steps never decrease, and are never below the stored epoch |
| P7, no queued change | a second change is not accepted during the first |
| P8, no leftovers | no marker, trigger, work namespace or prepared transaction remains |
| P9, right answers; whole transactions | sums are constant; counters respect real-time order; errors are transient; only cancelled changes abort; `verify` passes |

## Results

The machine was oversubscribed (load average up to 137 on 32 cores), and run 3 was restricted to 6 cores.

| Run | Commit | Seconds | Operations | Median inserted rows/s | Faults | Committed copies, in place; cancelled | Violations |
|---|---|--:|--:|--:|--:|---|--:|
| 1 | `5a8a77b` | 282 | 90,438 | 3,950 | 23 | 8, 15; 0 | 0 |
| 2 | `e28fbee` | 462 | 101,382 | 3,500 | 31 | 6, 3; 1 | 0 |
| 3 | `eec7a93` | 524 | 84,670 | 1,950 | 30 | 5, 2; 1 | 0 |

The medians omit seconds without an insert. Samples of PostgreSQL showed set watermarks in each run. Run 3 also sampled
statements, and showed `COPY FREEZE` and the verification by key ranges. In run 2 the counters were once unavailable for 63 s, during
consecutive losses of two shard nodes and of the metadata quorum; writes resumed 4 s after the last of these faults.

**The checker can fail.** It reported each of 13 corruptions of the histories of runs 1 and 3: an old, an uncommitted and a mixed
schema, a reversed decision, an unresolved UNKNOWN, a lost row, a wrong value, an applied failed transfer, a stale counter,
a wrong sum, a fenced step, an accepted second change and a leftover trigger.

**Not covered:** network partitions, power loss, lost shard disks, adopted servers, partition DDL, PostgreSQL 18, 120 shards, and
P8's intent before the marker and reuse of names. No vote was repeated and no shard logged a rejected step, so the runs
are weak evidence for P6.

## Tests changed between `60f6736` and `eec7a93`

These were reviewed by reading. The other edits add cases or adapt to new names and signatures.

| Test or checker | Strictness |
|---|---|
| Chaos checker and clients | Stricter: snapshot reads are added, and the fault seeds are unchanged. `ShardCheck` accepts a withdrawal only directly after a vote. |
| Simulator | Stricter: two tables, failing operations and new invariants. The epoch is checked at admission and at the commit. All 10 mutation patches applied at `68e09d3`; they were not run. |
| `ShardLossMonitorTest`, `TimeoutTrackerTest` and the quorum clock case, replaced by `DeadlineTest` | As strict for the new design, with the same 45 s |
| `CaptureHazardTest` | As strict. `VACUUM FULL` must now lose nothing, and must still fail a key conversion. The log size case uses a key conversion, so that inserts are logged. |
| `InPlaceChangeTest`, `InPlaceSelectionTest` | Changed with the removal of the fallback to a copy. That a reader cannot make an open vote time out is no longer asserted. |
| `AdoptionTest`, `ExternalFailoverTest` | The same assertions. Another lock keeps the shard PREPARED, so they no longer cover a swap that a superuser's reader blocks. |
| `ChangeFailoverTest` | As strict: the dry run must exit with 2, and name the same node |
| `MetadataRecoveryTest`, `AdoptedRoutineTest`, `HostReplacementTest`, `BackupTest` | Extended |
| Crash matrices, `FailuresAtScaleTest`, the disk loss tests | No existing limit, seed or assertion changed |
| `ShardIsolationTest`; the login case of `JdbcSessionTest` | The call is still refused, with 42501; every refused statement moved to `LoginTest` |
| `LogFormatTest`, `ReplicaSurveyTest`, `CatalogHandlerTest` | Only cases for builds before `60f6736` were removed |
| `statements.grammar` | Narrower than necessary: the first grouping set key has 7 plain forms. [The record](parse-tree.md#differential-fuzzer) explains only two of the fuzzer's three differences. |

## The wording of P3 and P4

P3 meets the design. It first omitted that a shard node has only 2 s to store a decision; `eec7a93` states it.

P4 had become weaker with repeated votes: a change that was voting when the quorum returned could report RUNNING for
100 attempts, about 58 minutes. Since `eec7a93` such a vote is not repeated, which meets the design. Three points remain:

- A quorum loss of under 10 s can still be followed by repeated votes, and `alter` reported UNKNOWN after 3 s in run 3.
- The rule compares the coordinator's wall clock with the metadata leader's. Skew can abort a slow vote or repeat one; it cannot cause a wrong answer.
- `DecisionCheck` requires a final state within 60 s of the first vote, so `lockstep chaos` would report a longer, permitted repetition.
