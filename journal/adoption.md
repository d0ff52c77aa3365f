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

## Snapshots that predate the vote

A direct REPEATABLE READ transaction holds no lock until it first uses the table. The swap used to
wait 1 s for it and then proceed, after which it missed rows of the copy.

| Option | Against it |
|---|---|
| A row security policy that raises 40001 | Superusers bypass it, and it alters the table's definition |
| Wait without a bound | One idle transaction blocks a committed change, and gateways with it |
| Wait 3 s, then terminate | PostgreSQL does not show which tables a session will use, so unrelated reports end too. Chosen: an error can be retried, and missing rows go unnoticed. |

`backend_xmin` alone cannot identify these snapshots, because one long writer holds back the xmin of
every new one; the start time of the transaction bounds the set. The fix exposed a second case: a
partition attached after the vote was copied in the swap's own transaction, so even a snapshot newer
than the vote missed its rows. That copy now commits before the wait. See `AdoptedCutoverTest`.

## The mirror function's search path

The mirror function is SECURITY DEFINER and searched `public`, where a client could overload a name
in the conversion. Removing `public` alone would break conversions that use its types and functions,
and keys such as `ltree`, whose `=` is there. So PostgreSQL parses each query as a view and deparses it
under `pg_catalog`, as `pg_dump` does. A routine's string body cannot be bound this way and could fail
client writes only after the vote, so Begin refuses it unless it sets its own path. The agent's own
sessions still use the client's path, which the DDL needs.

## Direct DDL after the vote

The swap used to undo it silently, including an added column and its values.

| Option | Against it |
|---|---|
| Refuse it with an event trigger | Needs a superuser |
| Hold a lock from the vote to the swap | Ends with the agent's session, and does not block GRANT |
| Run the change natively in the swap | Blocks all clients for a table rewrite |
| Compare fingerprints and copy again | Gateways wait for a whole copy, even after a GRANT, and direct writes can violate the new schema meanwhile. Chosen: it reuses the build and loses nothing. |

The old checkpoints are dropped in the transaction that creates the new ones, because their existence
is the only record that an in-place change fell back to a copy. Dependent objects and conflicting DDL
still block the swap. In-place changes have no such check.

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
