# The costs of a change that do not depend on rows

## Before the submission

In the [reference run](full-size-profile-0.2.md), the submission came after 4.3 and 5.3 s with moves, and after 2.3 s without. The server's log
of one shard showed the chain: four new backends of 110 to 230 ms each, for the plan, the strategy, the check of the partitions and the sample.
With moves, the sources then measured their write rates for a second.

- The client now starts that measurement on all primaries before it plans. Those requests also open the TLS connections.
- A shard checks its partitions while it converts its sample.

`alter --dry-run` of a new column and index on 12 shards with 204 partitions, on an idle 32-core machine. These are the first commands on a
new cluster, in three alternating runs. They include the command's start: `history` took 1.6 to 2.0 s.

| | Before, s | After, s |
|---|--:|--:|
| `--relocate always` | 5.8, 4.7, 4.9 | 3.9, 3.6, 3.6 |
| `--relocate never` | 3.5, 3.0, 2.9 | 2.9, 2.7, 2.7 |

The second row has only the concurrent check and the merged grants below. Sampling three shards instead of all was rejected: the sample
is now concurrent, and it is the only protection of a shard whose rows differ from a full disk.

## Begin with thousands of partitions

With 3,333 empty partitions and three indexes, Begin took 81 s: 56 to create, grant and attach the tables, 13 for their indexes, 8 for
`CloneCheck` and 4 for the DDL. Stack samples showed two causes.

- **One GRANT for each privilege and partition.** Each fires the event triggers of the [routine grants](routine-grants.md), one of which
  sets `session_replication_role` and thereby discards all cached plans. `GrantBatch` merges them into one per grantee. Begin
  then took 62 s on a similar table (one run each, on a shared machine). With 17 partitions its median fell from 0.49 to 0.46 s.
- **ATTACH PARTITION parses the bounds of all attached partitions, twice.** That is the quadratic part, about 10 ms for the 3,333rd. It
  remains. `CREATE TABLE … PARTITION OF` also parses them, and loses a partition's column order and defaults. Creating the same partitions through a gateway took 55 s.

## The in-place swap

An earlier trial had blocked clients for 14 s at 3,333 partitions per shard. That did not recur: on one shard the writers
waited for 1.10 and 1.14 s, and on three shards with the trial's own steps for 1.23 s, with a longest write of 1.3 s. The cause of the 14 s is unknown.
By hand, in three runs:

| Statement | ms |
|---|--:|
| `LOCK TABLE` | 29, 38, 33 |
| `ADD COLUMN` with a default | 452, 439, 608 |
| `CREATE INDEX` that attaches the built indexes | 292, 250, 363 |
| Renaming them | 202, 294; in one `DO` block 411 |

Per partition that is close to the [figures for 2,000](in-place-at-scale.md#the-swap), so the swap is linear. Only the renames could leave the lock,
for a fifth of the pause, and they would need their own durable state.

## The steps of a copy

One run each on one shard with empty partitions and three indexes, from the agent's log, on a shared machine with a load average over 100. The run with 17 partitions had a cold agent.

| Partitions | Begin, ms | Prepare | Swap | Cleanup |
|--:|--:|--:|--:|--:|
| 17 | 922 | 176 | 41 | 148 |
| 300 | 8,362 | 1,589 | 82 | 2,206 |

Begin is the largest step.

## Where the time went

The source is the primary's log with `log_min_duration_statement = 0`, summed by statement, for change A and then change B on one table of 300 empty
partitions with a `bigserial` column. Each column is one run on a shared machine with a load average of 120 to 190, so only large ratios count.

| Cause | Change | Statements | Before, ms | After |
|---|---|---|--:|--:|
| Two event triggers set `session_replication_role` on entry. Each new value discards the session's cached plans, so every trigger was planned again for each function and grant. | They set it only when they have work. | 600 `CREATE FUNCTION`, 300 `GRANT` | 2,362 | 353 |
| The cleanup read `pg_locks` before each `DROP TRIGGER`. | One query for 32 tables, unless it finds a long transaction | 338, then 78 lock queries | 2,620 | 275 |
| A swap rehearsal cloned the parent, but `CloneCheck` described every live partition. | It describes the cloned relations. | 12 descriptions | 2,030 | 662 |
| The executor allocated hash tables of `work_mem` for the overestimated recursion of the dependency query, in every plan. | `work_mem` is 1 MB for that query. | The query alone, by hand, four runs | 280 to 332 | 18 to 31 |
| Planning, the sample and the rehearsal read all partitions' definitions and discarded them. | `HierarchyDefinition.readParent` | All reads of relations and indexes | 1,300 | 769 |
| Each mirror function read the same settings and transaction id, and had its own round trip. | Once for a group of 64 | Round trips per partition | 5 | 2 |

The last two were not isolated from the noise. At 3,333 partitions, one complete read of the definitions takes 0.5 to 1 s.

**Wrong guess:** that a timeout ends a copy of 1,000 partitions. Before these changes it committed, with a Begin of 43 s and a Prepare of 7 s at a load
average over 200. No timeout ended a Begin of 351 s. A vote that exceeds its 30 s is closed and opened again, and the mirrored groups stay.

## Against the release

Commit `db3fff21` against `7e6fdd20` with the changes above, in three alternating runs on an otherwise idle 32-core AMD EPYC virtual machine. Each run started four
clusters of one shard at once: one for three tables of 17 partitions, of which the first is omitted as the warm-up; one for 300; and one for each change at 1,000.
At 17 and 300, change B followed change A on the same table. The times of `alter --detach` and `wait` include the start of a command.
The medians of the steps are in [benchmarks.md](../docs/benchmarks.md#many-partitions-on-one-shard).

| | Release | Now |
|---|--:|--:|
| `alter --detach`, A, 17 partitions, s | 2.0 to 2.7 | 2.0 to 2.7 |
| The same at 300 | 4.3, 3.0, 2.8 | 3.7, 2.5, 2.8 |
| At 1,000 | 4.4, 4.8, 4.4 | 3.8, 3.5, 4.1 |
| `wait`, A, 300 | 3.1, 2.9, 3.0 | 3.5, 3.9, 4.0 |
| At 1,000 | 7.6, 7.3, 7.2 | 10.6, 9.9, 10.8 |
| Longest write, A, 1,000, ms | 529, 406, 457 | 664, 406, 458 |
| `wait`, B, 300, s | 16.2, 16.1, 15.6 | 12.3, 11.0, 12.5 |
| Prepare, B, 300 | 4.3, 4.0, 4.0 | 1.6, 1.2, 1.7 |
| Begin, B, 1,000 | unfinished, 19.1, 19.2 | 16.8, 16.0, 17.5 |

The script ended each run after 62 s, so it has no later step of change B at 1,000 partitions.

The copy of 3,333 partitions ran once, at a load average over 100. Its cluster was stopped after Begin, and restarted with these changes. The first Prepare took 36 s and so
missed its vote; the second took 3.5 s, and the change committed. The swap took 1.0 s and the cleanup 76 s. Those steps were not profiled.

## What stands in the way

- **In place, each empty partition takes 3 ms longer than in the release:** 10 ms instead of 7. The steps are unchanged, so it is the index builds. Since the release each has a
  query for its sort memory, two more threads, a heartbeat and an isolated backend. Their shares were not measured, and nothing was changed.
- **`ATTACH PARTITION` is quadratic.** At 3,333 partitions Begin used about 105 s of CPU time. The attachments took 62 s of elapsed time, and the profile's top symbols were those that parse the bounds.
  `CREATE TABLE … PARTITION OF` should halve that, but only for partitions whose columns equal the parent's. It was not tried.
- **PostgreSQL syncs each new index, also an empty one.** A rewriting `ALTER TABLE` on the empty shadow builds all of them again. In that Begin it took 179 s of the 351, with
  little CPU time, on a disk that other work had saturated. Only a Begin that clones a sample, and creates the other partitions when their builds start, would avoid that.
- **The in-place swap** blocked writers for 1,135 ms at 3,333 partitions, at a load average over 100 and with every statement logged: 431 ms for the column, 269 for the index and 265 for the
  renames. The target is 1 s. The renames could precede the lock in the same transaction, but each further attempt would then repeat them with the gate closed.
- **At 17 partitions** the start of the command dominates, and the gain of the dependency query is within its spread.
