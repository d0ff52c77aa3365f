# One role per login

## Problem

Both logins ran as `lockstep_app`, so `application` could truncate a sharded table, drop the operator's
objects and cancel its queries. Only the chosen designs were built; nothing here was timed.

| Option | Against it |
|---|---|
| `SET ROLE` on pooled connections | `set_config` or a routine can undo it. |
| `pg_read_all_data` and `pg_write_all_data` | They also reach shadows and the agent's state. |
| A PostgreSQL login each, in one pool that replaces another role's idle connection when full | Each role has its own batches. Chosen. |

The login travels as a setting, which batches are already grouped by. Application writes omit it, so their
messages are unchanged.

## Migration

A `GRANT` on a table aborts its copy, and an upgrade can happen during one. So `lockstep_app` stays as the
group that holds DML, which needs no new grant. `TRUNCATE` and the reader's `SELECT` move when no change is
marked; until then the gateway alone refuses `TRUNCATE`.

## Procedures that commit

They cannot be SECURITY DEFINER, and the agent read that flag one round trip before the `CALL`. Now only
`lockstep_procedure` has `EXECUTE` on them, so losing the race gives 42501.

**Wrong guess:** that an owner needs no `EXECUTE`. `CREATE OR REPLACE` calls the validator, which checks it.
An event trigger now grants it for that one command.

## Misrouted queries

Hiding undeclared tables by role or search path would also hide them from catalog queries and `regclass`
constants, and cannot work on adopted servers. Instead, when an identifier equals an undeclared table's
name, PostgreSQL parses the query and the agent reads the locks that this took. Such a write is batched only after
its text has passed in a session. A query whose probe waits 1 s for a lock is not checked.
