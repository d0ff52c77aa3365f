# Keeping routines away from sharded tables

## Problem

A routine runs inside one PostgreSQL, so a sharded table shows it only that shard's rows. The first
guard ([source-audit.md](source-audit.md)) took the live namespaces off the search path of a statement
that contained a routine's name. Each review found another way to run a routine without its name.

New cases were run against that guard first, through JDBC. 13 statements of `ShardIsolationTest`
succeeded although they had to fail. One acknowledged COMMIT had rolled back, and one partition key was
computed without the transaction's rows. On adopted servers, which had no guard, 24 of 29 cases failed
(`AdoptedRoutineTest`). Four of these ways were not known before: `('items'::text).routine`,
`query_to_xml` in a view, `query_to_xml` or `ts_stat` on any shard but 0, and a view that is created
directly on an adopted table.

## Options

| Option | Against it |
|---|---|
| The gateway qualifies every name, and live namespaces leave the path | A computed qualified name still resolves. `regclass` output and error positions change for every query. |
| Read `pg_locks` after the statement | An exception block releases its locks, and the statement's own locks hide the routine's. |
| Compare scan counters | A scan that is pruned to no local partition counts nothing, and that is the wrong answer. |
| Row security that routines fail | `COPY FROM` refuses such tables, and every write pays for it. |
| Refuse routines whose access the catalog does not show | Refuses `EXECUTE`, which migrations use. Chosen for adopted servers, where Lockstep can create no role. |
| Every function is SECURITY DEFINER for a role without USAGE on internal namespaces | Needs a superuser. SQL functions are no longer inlined, and `current_user` differs. Chosen. |

Only the last two were built; the others were rejected by reasoning.

## Own servers

PostgreSQL switches the role in its function manager, so it does not matter what calls the function. An
event trigger converts each new or altered function, also those of extensions. Queries and batched
writes do no work for it. `DO`, `CALL` and DDL have no such switch, so the agent sets the role for them.

The function manager does not read `prosecdef` for a built-in OID. `query_to_xml` and its relatives are
therefore replaced by copies with new OIDs. A view from before the upgrade that calls one fails with
42501 until it is created again.

**Bug found.** The first version converted every function. That broke pg_repack, and would have let
clients call the restricted functions of an administrator's extension, because they are members of the
new owner. Only functions that clients can already call are converted.

For the same reason a later `REVOKE` on a superuser's function had no effect. Such routines now belong to
`lockstep_library`, of which clients are not members. That role also loses its own `EXECUTE`, because
`query_to_xml` runs a client's text as it. Restoring the first owner at the `REVOKE` was rejected: a client
could have replaced the body by then.

## RESET ROLE

A `DO` block or procedure could return to the login role and read one shard. PostgreSQL prevents that only
inside SECURITY DEFINER, which forbids `COMMIT`, or under another login, which cannot share the client's
transaction.

| Option | Against it |
|---|---|
| Make the routine role the session's default | `SET ROLE NONE` still works. |
| SECURITY DEFINER for everything | Breaks procedures that commit in batches. |
| A SECURITY DEFINER wrapper function | Loses `CALL`'s parameters and results, and error positions. |
| SECURITY DEFINER for code that cannot commit, a second login for the rest | A procedure with a conditional `COMMIT` is refused in a transaction block. Chosen, and the only one built. |

`DO` uses a copy of PL/pgSQL whose inline handler is SECURITY DEFINER. Patterns find the code that commits,
but only choose between two isolated paths, so a wrong match gives 2D000. The agent reads `prosecdef` one
round trip before a `CALL`, without a lock: a procedure that the operator replaces by a committing one in
that interval runs once under `SET ROLE` alone.

## Adopted servers

One recursive query follows `pg_depend`, rules, policies, casts and, for a write, triggers, defaults,
constraints and cascades. It starts from every object that any token of the statement can denote, and
is repeated with the tokens of each string body that it reaches. Unknown code is refused.

Direct clients run DDL unseen, so at first the query ran for each statement that named a routine or an
unpartitioned table. For other statements, a result per set of names was reused for up to 1 s.

| Cost, with 601 partitions, 501 routines and 11 extensions, on a shared machine | Measured |
|---|---|
| Prepared single-row INSERT | About 1 µs of the agent's CPU (47 profiler samples of 2 ms in 81,000 writes). It was 9 µs before names were cached by statement text. |
| The same, unprepared | About 8 µs |
| Fastest of 600 reads: sharded table / unpartitioned table / routine | 0.46 / 1.35 / 2.19 ms |

A third of the query's CPU time was `memset`, presumably of hash tables sized for the overestimated
recursion, so it runs with the minimum `work_mem`. The machine was too noisy to time that gain.

**Wrong guess.** Treating all operators that syntax can imply as present in every statement let one
overload of `~~` refuse everything. Pattern operators now need their keyword.

**New triggers.** The cache hid a new trigger for 1 s. No check before a write is exact, because the write
can then wait for the lock of `CREATE TRIGGER` and fire it. After the write, its own lock blocks that DDL.
So the agent scanned `pg_trigger` once per batch or session write, before the commit, and ran the full query
if an adopted table had a trigger. It used another connection, as the client's snapshot may be older.
The fastest of 2,000 single-row updates rose from 295 to 353 µs in autocommit mode, and from 170 to 244 µs in
a transaction. That is one run each on a loaded machine with data on tmpfs; noise dominated the medians
(1,496 to 737 µs, and 553 to 543 µs).

**Catalog versions.** The same second hid a new constraint, rule, policy or overload. Now a verdict is valid
only for a hash of the `xmin` of the user objects' rows in 14 catalogs. Concurrent statements share one read
of it. A session reads it before each statement and again after a write; a batch reads it once, before its
commit. That replaced the expiry, the background refresh, the trigger scan, and the invalidation after DDL
and after errors of class 42. A REPEATABLE READ transaction with its own DDL was checked only in its
snapshot; it is now also checked against the committed catalog. All five new test cases failed before.

| Option | Against it |
|---|---|
| An event trigger that counts DDL | Needs a superuser. |
| The WAL position or the snapshot as the version | Every write changes it. |
| No cache | The full query for each distinct statement of a batch. |
| The hash | Linear in the catalog's size, and any DDL, also on a temporary table, retires all verdicts. Chosen, and the only one built. |

On PostgreSQL 15 the hash takes 0.22 to 0.24 ms with 17 partitions and 17 routines on the server, and 3.1 to
3.5 ms with 600 of each (pgbench means, three runs of 500, on an overloaded machine). So a server with a large
catalog pays more than before; the effect on clients' latency was not measured. A read is not checked again,
so DDL that commits between its check and its execution is still missed.

## Writes inside reads

The names had a second use: a shard whose read ran a routine joined the atomic commit. An operator
escaped that too. In a transaction on a shard with routines, the agent now pipelines
`pg_current_xact_id_if_assigned()` behind each query until it has a value. That is exact, adds no round
trip, and spares a routine that only reads the two-phase commit.

A large merge that calls `nextval` cannot be READ ONLY, and finding a routine's write afterwards had already
consumed sequence values. A named VOLATILE routine is now refused first; the later check remains for
operators and views.

## Partition keys

Evaluating every non-constant key in the client's transaction would make each `serial` insert a
transaction on shard 0, and a two-phase commit whenever `nextval` takes a transaction id. So a key is
evaluated outside while shard 0 has not joined, as there is nothing to miss. If that evaluation took a
write lock, it is rolled back and repeated inside.
