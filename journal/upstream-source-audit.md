# Audit against the upstream sources

The [first audit](source-audit.md) relied on experiments. In this one, a model that wrote none of the
code listed the assumptions behind each promise and looked up the function that decides each. Sources:
PostgreSQL's stable branches 15 and 18 (16 where noted), pgjdbc 42.7.15, and Ratis 3.3.1 with the
commits that follow it. Unless noted, each fix has a test that failed before it, on PostgreSQL 15.

## Ratis

The most productive step was to read the upstream commits made after 3.3.1, and then the code near them.
`FollowerGuardTest` reproduces the first three findings on a real follower whose log flush it blocks.
Each could lose a committed decision (P3), and no chaos run had met one.

| Assumption | Source | Finding |
|---|---|---|
| An acknowledged entry is in the follower's log | `ServerImplUtils.NavigableIndices.append` | A request counts as a duplicate if one with the same first index is pending. Entries 2-4, sent while entry 2 was being synced, were acknowledged and dropped. |
| A vote considers every entry that the replica acknowledges | `RaftServerImpl.appendEntriesAsync`, `requestVote` | Entries are queued after the term check. The follower voted for a candidate without entry 3, and then acknowledged entry 3 to the old leader. Fixed upstream after the release (RATIS-2644). |
| An acknowledged entry is synced | `SegmentedRaftLog.appendImpl` | An entry that is already in the cache is not waited for. |
| A follower commits only the leader's entries | `checkInconsistentAppendEntries`, `RaftLogBase.updateCommitIndex` | A heartbeat can match a queued entry while the log still has the stale one. Not reproduced. |
| A vote survives a power loss | `AtomicFileOutputStream.close` | The directory is not synced after the rename. Not reproduced. |
| A received snapshot survives a power loss | `SnapshotManager.appendSnapshot`, `finalizeSnapshot` | Nothing is synced, and the log is purged. The files are now synced before the reply. Not reproduced. |
| A replica with an old disk votes once per term | `VoteContext.checkTerm` | Only the stored vote prevents a second one, and `VoteGate` compared only logs. It now also refuses the terms that a peer had reached. |

| Option | Against it |
|---|---|
| Upgrade | No later release exists |
| Only disable `append-entries.compose` | The append still follows the term check outside the monitor, and cached entries are still not waited for |
| Check the term again before the reply, as upstream does | Covers only the second finding |
| Disable it, run appends and votes one at a time, and wait for the flush index | A vote waits for one sync. Chosen: Ratis already ran appends one after another. The cost was not measured. |

**Wrong guess.** RATIS-2906 suggested that entries written after a truncation are acknowledged before
their sync. That test passed on unmodified Ratis: the last write of a request flushes before it completes.

## PostgreSQL and pgjdbc: mismatches

| Assumption | Source | Effect | Fix |
|---|---|---|---|
| Clients can share a prepared statement | `plancache.c` `RevalidateCachedQuery` compares only the search path and the role | A constant such as `'2024-01-01 12:00'` kept the first client's `TimeZone` or `DateStyle`: a row was stored nine hours off. `'now'` stayed at its first value. | The settings that affect constants are part of the cache key. Statements with a relative time are not cached. |
| A cancelled wait for a standby sends a WARNING | `syncrep.c` `SyncRepWaitForLSN`, `elog.c` `should_output_to_client` | Under `client_min_messages = error`, an unreplicated commit was acknowledged (P5) | Shards use at most `warning`, and the gateway filters |
| The same, for an adopted server's heartbeat | The same | The warning was ignored, so a vote could be reported unreplicated. The test was not run before the fix. | Both heartbeats use `Jdbc.queryReplicated` |
| A committed `nextval` is durable | `sequence.c` `nextval_internal`, `xact.c` `RecordTransactionCommit` | Most calls write no WAL, so their commit waits for no standby. A failover of shard 0 could repeat a key that another shard stores. | Such a commit first writes an empty logical message |
| A sum of record hashes detects a wrong copy | `rowtypes.c` `hash_record_extended` | The hash is linear in its fields, so the sum missed a value that two rows had exchanged | Each record hash is hashed again |
| Agent sessions use the server's time zone | pgjdbc `ConnectionFactoryImpl.getParametersForStartup` | `lockstep alter` converted values in the time zone of the agent's JVM | UTC unless the client sets one |
| DDL text gives the same schema on every shard | Constants are read during parse analysis (experiment) | `ADD COLUMN … DEFAULT 'now'` stored three different defaults (P1) | Refused; see `RelativeTimeCheck` |
| A key is stored as written | `timestamp.c` `AdjustTimestampForTypmodError`, `parse_utilcmd.c` `transformPartitionBoundValue` | With a `timestamp(0)` key, inserts in the last half second of a partition failed with 23514 | Keys and bounds are rounded before routing |
| An `IN` item has the key's type | `parse_expr.c` `transformAExprIn` | One `timestamptz` item changes how the untyped ones are read. Rows were omitted. | Such a list prunes no shard |
| A subquery without tables can run on each shard | `subselect.c` `build_subplan` | `(SELECT random())` had one value per shard | Reads evaluate it once; writes are refused |
| COPY ends at a line `\.` | `copyfromparse.c` `CopyReadLineText`, `NextCopyFrom` | In CSV, 18 has no marker. In text, 15 accepts one after data. Data after a binary trailer is an error. The gateway dropped or kept other rows than PostgreSQL, without an error. | It follows the server's version |
| COPY options do not affect routing | `CopyFromTextLikeOneRow` | `ON_ERROR ignore` failed on an invalid key, `REJECT_LIMIT` counted per shard, and a `DEFAULT` key was read as a value. Found by reading. | The first works; the others are refused |
| `pg_stat_activity` names every backend's type | `pgstatfuncs.c` `pg_stat_get_activity` | The type is null without `pg_read_all_stats`, which only adoption checks. After a REVOKE, the swap ignored a stale snapshot, which then read 0 of 300 rows. | A null type counts as a client |
| `SHOW` prints a value that `SET` accepts | Experiment | After `SET seed`, the next statement failed after 30 s | Refused |

The earlier check for `'now'` ran CREATE TABLE twice and compared the results, which misses `'today'`.
Matching the words alone would refuse a text default. The check now replaces the word by one that is
invalid as a time, and lets PostgreSQL decide.

## Cross-shard queries

Over 150 statements, each written against one assumption of the planner, ran through a gateway and on
PostgreSQL 15. These gave wrong rows without an error; the generated differential tests produce none of
the forms. `evaluation.sql` and `ProtocolDifferentialTest` now have a case for each.

| Statement | Cause | Fix |
|---|---|---|
| `count(DISTINCT 1)` of no rows returned 1 | `GROUP BY ()` gives a row even on a shard without input | The shards omit that row |
| `DISTINCT ON` with `unnest` lost rows | The function is expanded after the first `DISTINCT ON`, and the merge applied it again | The rows are gathered |
| `(SELECT … LIMIT 3) ORDER BY id` limited before it sorted | The grammar adds the outer clause to the inner query | No pushdown into such a query |
| `JOIN … USING (id) WHERE id / 2 = 11.5` lost rows | The merged column has the common type | Only direct comparisons of it are pushed down |
| `t.count` returned a row per shard; `t.row_to_json` omitted columns | Field notation calls functions | The whole rows are gathered |
| `OVERRIDING USER VALUE` stored the client's value | The gateway replaced the clause to supply an identity key | Refused |
| `INSERT …; COMMIT; SELEC 1` committed | PostgreSQL parses a whole query string first | So does a shard, if a statement before the last can commit |
| `SET SESSION CHARACTERISTICS` changed the running transaction | A shard that joined later began under the new defaults | It restores the initial modes |

75 unusual changes were compared in the same way, by rows, columns, indexes and constraints. None gave a
wrong result.

## Assumptions that hold

| Assumption | Source |
|---|---|
| A commit is invisible and keeps its locks until it has replicated, also a prepared one | `xact.c` `CommitTransaction`, `twophase.c` `FinishPreparedTransaction` |
| `statement_timeout` cannot cancel the wait of a plain COMMIT. It can cancel that of COMMIT PREPARED, which then sends the warning. | `postgres.c` `finish_xact_command` |
| A standby that waits to retry has replayed all local WAL, and its receiver flushed before it exited | `xlogrecovery.c` `WaitForWALToBecomeAvailable`, `walreceiver.c` `WalRcvDie` |
| A promotion takes the first timeline without a history file | `xlog.c` `StartupXLOG`, `timeline.c` `findNewestTimeLine` |
| `pg_rewind` sees no divergence between equal timeline numbers; 15 takes them from the last checkpoints | `pg_rewind.c` `main`, 15 and 16 |
| A writer that waited for Prepare's lock runs the new trigger body: invalidations are sent before locks are released, a new lock processes them, and PL/pgSQL compares the `pg_proc` row | `CommitTransaction`, `lmgr.c` `LockRelationOid`, `pl_comp.c` (18: `funccache.c`) |
| ENABLE ALWAYS triggers fire under every `session_replication_role` | `trigger.c` `TriggerEnabled` |
| A row that moves between partitions is a delete and an insert | `nodeModifyTable.c` `ExecCrossPartitionUpdate` |
| A `ctid` range selects visible versions by their own position, whatever HOT chain they belong to | `heapam.c` `heap_getnextslot_tidrange` |
| A copied row shares no TOAST value with the retired table | `toast_helper.c` `toast_tuple_init` |
| A concurrently built index is valid only once it is complete and older snapshots have ended | `indexcmds.c` `DefineIndex` |
| A slot beyond `max_slot_wal_keep_size` loses its sender and is reported as `lost` | `slot.c` `InvalidatePossiblyObsoleteSlot`, `slotfuncs.c` `pg_get_replication_slots` |
| A schema rename locks no table and invalidates every cached plan | `schemacmds.c` `RenameSchema`, `plancache.c` `InitPlanCache` |
| Bind gives a SELECT its snapshot, so a portal pins the old tables | `pquery.c` `PortalStart` |
| CREATE INDEX attaches a partition index regardless of its sort order | `index.c` `CompareIndexInfo` |
| A lock request cancels autovacuum after `deadlock_timeout`, except one that prevents wraparound | `proc.c` `ProcSleep` |
| A date that starts with a four-digit year is read equally under every `DateStyle` | `datetime.c` `DecodeNumber` |
| The character classes of whitespace, identifiers, dollar quotes and operators | `scan.l` |
| A commit becomes visible before it releases its locks, and deletes dropped files after that | `CommitTransaction` |
| The list of built-in aggregates is complete | `pg_proc.dat` |
| CSV quoting | `CopyReadLineText`, `copyto.c` `CopyAttributeOutCSV` |
| Every message between an error and Sync is skipped | `postgres.c` `PostgresMain` |
| SCRAM without channel binding accepts the flags `n` and `y` | `auth-scram.c` `read_client_final_message` |
| pgjdbc prepares a statement again if the error names `RevalidateCachedQuery` | `QueryExecutorBase.willHealViaReparse` |

Lockstep uses no Ratis reconfiguration and never repeats a call id, so the retry cache decides nothing.

The DDL, capture hazard, replica and differential tests, about 200 in all, also pass on PostgreSQL 16.14
and 17.10. That build of 16 has no ICU, so the POSIX collation replaced the tests' ICU collation.
The tests of the fixes also pass on 18.

## Code written during the audit

The commits from 620a5df to 1f30139 were read in the same way, except the event loop and the modules
`bench`, `cli`, `cluster`, `dashboard`, `simulator` and `testkit`. Besides the hidden backend type:

| Finding | Source | Result |
|---|---|---|
| The mirror function named constraints in `SET CONSTRAINTS`, which direct DDL can rename after the vote. Found by reading. | `trigger.c` `AfterTriggerSetState` | It reads the names at each write |
| With a `min_wal_size` of up to 16 GB, each rewind would copy that much | `filemap.c` `decide_file_action` | At most 4 GB |

A probe with null fields does detect a key without a hash function (`rowtypes.c` `hash_record`). Of 75
unusual schema changes through a gateway, 74 had PostgreSQL's result; `USING tableoid` was refused.

## Findings fixed afterwards

Each has a test that fails without its fix.

| Finding | Fix | Rejected options |
|---|---|---|
| On an adopted server, another schema's table was routed as the sharded one under a client's search path | `SearchPathResolver` asks shard 0 for the schema and qualifies the name, in queries, COPY and DDL | A refusal on the shard misses DDL, which reaches no session. A cache misses direct DDL. |
| `nextval` in a view or a final query waited for no standby | A session that can have called it commits explicitly, before the writers, and its failure fails the transaction. A merge session rolls back, so the client's session on that shard writes a WAL record. | A probe after every autocommit read would slow reads by key. Treating the session as a writer reports 40003 for a read. |
| `ON CONFLICT DO UPDATE` reported a repeated key only within one batch | Several batches run in one subtransaction per shard, and the update's condition fails on a row with that `xmin`. One batch runs as before. | Keys in the gateway need unbounded memory and each index's equality. Temporary tables cannot be prepared. `cmin` can be a combo id. |
| `lock_timeout` applied to each partition | `statement_timeout` limits the `LOCK TABLE` | A total limit on the final 640 ms attempts too: direct writers of many partitions could prevent the lock indefinitely |
| Ratis closed its server after a failure of its log worker | The process starts a new one, which distrusts its disk as after any start | Exiting relies on a supervisor, which a local cluster lacks |
| An untyped constant that is compared with a `USING` column was read in the sharded table's type | If the types can differ, it is not pushed down, and prunes only if every type reads it equally | |
| A rewritten INSERT accepted a key of type text or a second `GENERATED ALWAYS` value, and its parts inferred parameter types separately | PostgreSQL analyzes the original once per statement text | |
| `idle_in_transaction_session_timeout` expired on an unused shard | The gateway applies it. The agent stops PostgreSQL's timer with a Flush message. | Not setting it on the shards changes `current_setting` |

The explicit commit also covers a view that writes: its transaction id makes the session a writer, so a
lost reply gives 40003 and no retry.

The cost of the added round trips was not measured: a lookup per unqualified name under such a search path,
and a commit for an autocommit read that names an unpartitioned relation or an unknown function on shard 0.

`SET TRANSACTION READ ONLY` after writes on two shards made the commit fail with 25006, because the decision
record is an INSERT. PostgreSQL restores the access mode only when a subtransaction ends. The gateway now sets a
savepoint before that statement, and releases it on the deciding shard once the deferred triggers have run.
Not sending the mode to that shard would have let routines write.

## Open

- `pg_rewind` copies all of the source's `pg_wal`, including recycled segments (`filemap.c`
  `decide_file_action`; 259 MB for a directory of 257 MB on 15 and 18). A rejoin therefore takes longer
  with a larger `min_wal_size` or `wal_keep_size`.
