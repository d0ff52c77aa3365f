# Adopting servers that someone else runs

## One record, and no state before it

The first plan was to start agents against the servers, let them install their state, and then ask
them to inspect the table. A refused adoption would then leave schemas behind on every server, and
`--dry-run` would need a running cluster. Instead the command reads the servers itself, and adoption
is one metadata record. An agent attaches only while the catalog has a table. That made release the
same mechanism in reverse, and crash recovery needed no code.

A cluster is all external or all supervised. A mixed one would need a shard set per table in the
router and in the commit protocol, where every shard now takes part in every change.

## The swap

| Option | Readers | Outcome |
|---|---|---|
| Rename two schemas, as for Lockstep's own tables | Not blocked | Impossible: the schema holds other tables |
| Rename each table, index, constraint and sequence | Blocked | The shadow would need temporary names, and PostgreSQL would derive new names from those |
| `SET SCHEMA` of each table | Blocked | Chosen: indexes, constraints and sequences follow, and the shadow is built under its final names |

Direct clients bypass the agent's gate. ACCESS EXCLUSIVE replaces it: a statement that waits for the
lock resolves the name again. A shared schema adds one failure that Lockstep's own tables cannot have:
a new index may collide with another table's name, which would fail the swap after COMMIT. It is
checked when planning, at Begin and at the vote.

A partition that a cron job attached between the vote and the swap had no shadow, so it would have
been retired and dropped with its rows. Such a partition is now copied just before the swap.

Old snapshots and direct DDL have their own entries: [adopted-snapshots.md](adopted-snapshots.md) and
[direct-ddl.md](direct-ddl.md).

## The mirror function's search path

The mirror function is SECURITY DEFINER and searched `public`, where a client could overload a name
in the conversion. Removing `public` alone would break conversions that use its types and functions,
and keys such as `ltree`, whose `=` is there. So PostgreSQL parses each query as a view and deparses it
under `pg_catalog`, as `pg_dump` does. A routine's string body cannot be bound this way and could fail
client writes only after the vote, so Begin refuses it unless it sets its own path.

The agent's own sessions had the same hole: a client's `format(text, name)` is a better match than the
built-in variadic one, and ran as the agent in the first catalog query. Qualifying every function and
operator in those queries would fail again with the next query that someone writes. Instead the sessions
run under `pg_catalog`, and `ClientSearchPath` sets the client's path around the client's statements
only. That broke log replay for an `ltree` key, so key comparisons now name the operator of the type's
default B-tree class.

## Attaching a partition

A backend that uses the table during `ATTACH PARTITION` can keep the old partition list
([chaos-audit.md](chaos-audit.md)). The first idea was to repeat the second invalidation until every
overlapping transaction had ended. That only narrows the race, and does nothing for an open transaction
with a prepared statement, which processes no invalidations: in the test it counted 300 of 301 rows.
Only ACCESS EXCLUSIVE on the parent excludes both, so adopted tables take it, as `PARTITION OF` does.
A long query now delays the new partition. It delays nobody else: the agent does not queue behind a
transaction older than 500 ms, and serves the newer catalog version meanwhile.

## Free disk space

| Option | Assessment |
|---|---|
| Allocate a ballast table to see whether it fits | The probe itself can fill the disk and stop WAL writes |
| `COPY ... FROM PROGRAM 'df'` | Needs a privilege equal to superuser, which hosted services do not grant |
| A declared capacity less `pg_database_size` | Chosen. Misses other files on the volume. |
| The backend's working directory in `/proc` | Chosen where no capacity is declared. Same host only; the system identifier in `pg_control` shows that it is this server. |

With neither, a change of over 1 GiB is refused. Refusing every change would have made small tables
need the parameter too.

## Lost state

An asynchronous standby can lack a yes vote, or whole committed changes. The catalog keeps every
committed change, so the agent runs Begin and Prepare again under the recorded COMMIT, through the
normal code. Two things had to change around it:

- A shard used to trust its stored schema version unless it was PREPARED. After a lost vote that would
  serve the old schema, so an adopted table is served only after a metadata read.
- The engine reconnects by itself. Behind a floating address it could reach the promoted standby with
  the old primary's progress in memory. Each new connection now checks the postmaster's start time.

The test restores a copy of the data directory from before two commits, one by copy and one in place,
and then reads every row through a gateway.

`ExternalFailoverTest` uses real streaming standbys at other ports, multi-host URLs, `cluster init
--external` and `node run`. One primary is frozen with its connections open during the copy, and the
other is stopped between its vote and its swap. None of these paths had been run before; the test
passed without a fix.
