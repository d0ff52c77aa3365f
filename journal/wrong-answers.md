# Wrong answers by cause

**Problem.** The known issues had 20 rows of wrong answers and leaks. Each earlier fix of one case was followed by finds beside it. The aims were to end
every row as PostgreSQL's answer or a refusal, and to leave less code in the gateway's DDL handling, the routine analyses and the catalog emulation.

**Result.** 10 rows are gone, 5 are narrower and 5 are unchanged. **The code has grown**, so the second aim is missed.

| Lines, with imports and comments | `db3fff21` | Before, `2b4cb6be` | After |
|---|--:|--:|--:|
| `gateway.schema`, and the gateway's classes for the DDL of a transaction | 4,020 | 4,673 | 4,766 |
| Routine analyses and their guards | 1,713 | 1,720 | 1,911 |
| `sql.catalog` | 3,300 | 3,354 | 3,475 |

The first growth is the vote before a drop and the migrations of several tables, which brought the pure `MigrationPlanner`. The guess that the emulation had
much untested code was wrong: the differential tests cover `pg_stats`, row types, sequences and computed names.

## Rules that closed rows

| Rule | Rows | Cost |
|---|---|---|
| A copy has [row security from its creation](shadow-row-security.md). | adoption-7 | `pg_dump` by some roles fails during a copy. |
| Clients lack `EXECUTE` on the advisory locks outside shard 0. | The locks of sql-3, on Lockstep's own servers | A trigger that takes one fails its write there. gateway4-1 had forbidden that, but the lock excluded nobody on another shard. |
| The agent checks each `setval` that it can reach, in place of the gateway. | sql-18 | An adopted table with such a trigger cannot be written through a gateway. |
| After shared DDL, a query that names any user-defined object uses the client's session. | sql7-1, sql7-4, known-8 | One catalog query for each merge of such a transaction |
| Each view of `information_schema` that has rows for partitions is read from their shards. Before version 18, the name of a `NOT NULL` constraint gets its partition's virtual OID. | clients7-4 | `check_constraints` needs every shard that has a partition. |
| Every constraint of another shard has a virtual OID, and so does the argument of a comment function. | clients7-5, clients4-5, sql7-3 | Over 128 constraints on a partition are refused. |
| A transaction's writes commit before the wait for its last drop. | core5-6, most of commit7-1 | None |
| No primary starts before it has read the timeline. | Part of operator3-6 | A quorum loss between a primary's first commit and its start stops that shard. |
| A restore continues without the rows that refer to a sharded relation. | Part of operator4-4 | That table must be filled by hand. |
| A routine of a partition key cannot change a setting. | Part of clients5-5 | One refusal |
| Only a canonical key identifies a row in a batch. | batch-time | Other writes that return a stored time run one per batch and table. |
| Only `DO` and `CALL` can create an operator. | plain-operator | None |
| Index DDL looks an absent name up on the shards that can have it. | clients5-12 | It needs those shards; for an adopted table, all of them. |

**Failed first.** Keeping every merge in the session after shared DDL refused a large query of built-in functions, which a test protects. A query reaches
user-defined code only through a name, an operator or a cast, so a test of those roots is sufficient.

A list of supported views closed clients7-4 at first. It refused `check_constraints`, which the previous release had documented, and 12 other views, also for
unpartitioned tables. Answering all of them takes 110 lines more.

For clients5-6, the commit "Try a refusal of routines that look a sharded table up by a constant" examined the constants of bodies and `DO` blocks. Its test could
not create such a routine: the gateway already refuses code that names a sharded relation. The next commit reverts it. Only computed names and listings remain.

For operator3-6, the commit "Admit no client to a shard whose repair has failed" passed its 7 reproducers, including `--source-stays-down`, but
`ShardDiskLossTest.repeatsTheCommittedChangesThatAnAcceptedCopyLacks` did not finish. The sequences cannot be repaired while a change is BLOCKED, so one rejected row
keeps the clients of all tables from every repaired shard. It is reverted.

The guess that a primary must start without a quorum was wrong. It records its first commit in the metadata before it serves.

## One routine graph

`RoutineGraph` has the edges of the adopted servers' check, which were the most complete. `UsedObjects` and `UserRoutines` now use it instead of their own
recursive queries. That saved no lines: each keeps a query for its roots or its results. `RoutineEffects` keeps its lookup by name, because it runs in every
transaction that calls a routine. For one SQL function, the graph took 2.9 ms and that lookup 0.24 ms (planning and execution on PostgreSQL 15, the fastest
of 30 prepared executions, on a saturated machine).

## What remains

None of these was built.

| Row | What stands in the way |
|---|---|
| The settings of sql-3 | No privilege covers `SET LOCAL`. The agent would have to cache a graph for each statement and signal its effects, and a computed name could still not be read. |
| The locks of sql-3 on adopted servers | Lockstep can revoke nothing there. The graph would refuse every write of a table with such a trigger. |
| commit7-1 | A plain `INSERT` and a batch would have to wait for a prepared transaction with DDL, which a change can delay for hours. |
| operator3-6 | The repair of sequences, and the exclusion of clients, would have to be per table. The pending repair is also an event of the bounded timeline, which `metadata recover` does not rebuild. |
| early-types | Its only alternative is the refusal that failed an ordinary migration. |
| clients5-6, sql-14, clients-10, sql7-2 | The refusal would hit common forms: a `DO` block that reads `information_schema`, a cast of text to a time, `RESTART` in a migration, and `relid::regclass`. |
| snapshot-imports, operator4-7 | Their files in `bugs/` show that the server, or the old backup, lacks the information. Refusing every old backup with a generated column would be worse than the result of `pg_restore`. |
| operator4-4 | The restored table has another namespace, its partitions can be on other shards, and its next copy would leave the value dangling. |
| operator2-10 | The planner cannot tell a later group of a convergence from a later table of a migration, so a refusal would hit both. |

The DDL of shared objects is still not recorded in the metadata, so `SharedObjectRepair` and `SchemaCopier` remain. Both are needed in any case for the
objects that 0.2.0 has created, until a snapshot of those is recorded too.
