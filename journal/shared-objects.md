# Types, routines, extensions and roles on every shard

**Problem.** They existed on shard 0 only, so adding an enum column aborted. Only the chosen design was built; nothing was timed.

| Option | Against it |
|---|---|
| A DDL log in the metadata, which agents replay | A new durable format, and no rollback with the client's transaction |
| The statement on all shards, in the client's two-phase commit | Needs every shard. Chosen: Lockstep's own servers can always prepare. |

A function that reads an unpartitioned table cannot be created on the other shards. Such a failure leaves the object on
shard 0, unless a comparison of definitions shows that it has modified an object which shard 1 also has.

Each shard assigns its own OIDs, but drivers look a result's type up on shard 0, so the gateway translates descriptions.

Agents see only committed types. A `CREATE TYPE` directly before the `ALTER TABLE` that names it is therefore rolled back to
a savepoint and queued. Committing it early would have broken `ROLLBACK`.

A second such pair after a catalog query would have waited forever for the lock of the first. Catalog reads now keep
the statements deferrable, and any other separation is refused.

A joining shard copies the definitions. Copying once more after its activation would miss a concurrent `DROP` and fail on `ADD VALUE`.
Instead the DDL reads the membership under its lock, and the copy waits for that lock.

`CREATEROLE` lets a role of PostgreSQL 15 join any other, so a superuser's function edits roles. **Failed first:** the event
trigger that isolates routines reassigned that function's owner.
