# Source audit

A model that wrote none of the code read it for mismatches with PostgreSQL, its protocol and Ratis.
The PostgreSQL findings come from reading and experiment, not from a comparison with its source. Each
fixed finding has a test that failed before the fix, on PostgreSQL 15.

## Fixed

| Finding | Effect | Fix |
|---|---|---|
| A routine, trigger, `DO` block or `query_to_xml` resolved a sharded table through the search path | Read or deleted only shard 0's rows, with no error | See below |
| A sequence added by `ADD COLUMN x serial` had no grant | Every later INSERT failed | Grant it when the shadow is created |
| An identity column was narrowed below its sequence's position | `setval` failed in the swap, after COMMIT, on every attempt | Begin refuses it. A position reached later exhausts the new sequence. |
| A view called a function that writes, so the gateway took shard 0 for a reader and ignored its commit error | COMMIT was acknowledged for a rolled-back write | The agent reports that a routine ran, and the shard joins the atomic commit |
| A function that writes ran in the merge of a cross-shard read, whose transaction is always rolled back | The write was acknowledged and lost | The final query is READ ONLY |
| `ALTER ROLE CURRENT_USER` passed through, and PostgreSQL lets any role alter itself | Any client could change the password or the `synchronous_commit` default of all clients on shard 0 | Refused |
| `COPY FROM` and `TRUNCATE` passed internal names through | A client could address a verified shadow table | 42P01, as for queries |
| An unpartitioned table could have a column of a sharded table's row type | Such a dependency blocks every change of that table | Pass-through DDL runs without the live namespaces |
| `UPDATE pg_settings` turned `standard_conforming_strings` off within a transaction | The shard split statements differently from the gateway that had checked them | The agent follows ParameterStatus and restores the setting |
| `SELECT INTO` and `EXPLAIN ANALYZE CREATE MATERIALIZED VIEW` were routed as queries | They bypassed the checks on DDL and could create the same dependencies | Refused |
| An index on an unpartitioned table could take a sharded table's name | It preceded that table on shard 0's search path | Refused |
| Two sharded tables could have indexes of one name, because each has its own namespace | `DROP INDEX` was ambiguous | Submit rejects it with 42P07 |
| The SECURITY DEFINER mirror function of an adopted table searched `public` | A client's overload ran as the agent | Names are bound at Begin; see [adoption](adoption.md). Its test was not run before the fix. |
| A shard session's pipelined `BEGIN` can fail, for example by a cancel request | The next write autocommitted, although the client received an error | The agent ends the link |

Most tests are in `ShardIsolationTest`; the others are in `CutoverLockTest`, `SchemaStatementTest`
and `SessionLinkTest`.

## Hiding sharded tables from routines

| Option | Against it |
|---|---|
| Qualify every name in the gateway, and never put live namespaces on the path | `regclass` output, `pg_table_is_visible`, sequence names and error positions change for every query |
| Put only the namespaces of a statement's own tables on the path | `SELECT count_rows(tablename) FROM pg_tables` stays wrong |
| Remove the namespaces only for statements that can reach a routine | Needs the set of such names. Chosen. |

The first two were not built. The agent of shard 0 reads the names from `pg_depend` after each DDL. A
matching statement that also names a sharded table costs up to two more local round trips, and one per
unqualified relation. The cost was not measured.

**Wrong guess.** Restoring `standard_conforming_strings` before every statement also hid a client's
`set_config` call from the gateway, which reads the value back in order to refuse it. An existing test
caught that. The setting is now restored only before client statements.

## Fixed in a second pass

The tests are in `ShardIsolationTest`, `StatementTraitsTest` and `CatalogHandlerTest`. Only the two
cases of coalesced writes were also run before their fix.

| Finding | Fix | Rejected option |
|---|---|---|
| A cast, a domain or the notation `row.routine` ran a routine that saw one shard | The `pg_depend` closure continues to types, whose names count in any position | Refusing domains, which are common |
| An operator did the same | `CREATE OPERATOR` is refused | Matching symbols: `IN`, `LIKE` and `USING` call operators without one |
| A routine's argument named an internal namespace | Such a constant is refused | Reading `pg_locks` afterwards: rows have already been streamed |
| A merge with `nextval` discarded a routine's write | The final query is described first, and refused if the agent reports a routine | READ ONLY forbids `nextval` |
| A routine in an inserted key kept its writes after a rollback | It runs in an explicit transaction, and is refused if it holds a write lock on a table. A non-constant key costs one more round trip, not measured. | Testing for a transaction id: `nextval` sometimes assigns one |
| Concurrent changes created indexes of one name | A running change reserves its index names | Checking at the decision, after the whole copy |

**Wrong guess.** The closure seemed sufficient for domains, but `UPDATE items SET amount = 1::item_limit`
still saw one shard, because coalesced writes bypass the search path selection. A cast to a type that
the gateway does not know now excludes a write from coalescing.

## Open, found by reading and not reproduced

- The remaining ways in which a routine saw one shard were later reproduced and closed; the name-based
  guard described above is gone. See [routine-isolation.md](routine-isolation.md).
- Between a vote and its swap, a foreign key or conflicting DDL on an adopted server makes the swap
  fail until it is undone ([direct-ddl.md](direct-ddl.md)).

## Checked without a finding

`ReadBarrier` reads the term and then tests leadership. That is safe only if Ratis leaves the leader
role before it raises its term. `RaftServerImpl.changeToFollower` of 3.3.1 does; check it on an upgrade.

Reading found nothing in log replay, the version gate, write coalescing, two-phase commit, elections or
the protocol frontend. It also missed the `ATTACH PARTITION` race that the fault-injection run found.
