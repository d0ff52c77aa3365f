# Objects that a sharded table depends on

**Problem.** `ALTER TYPE ... ADD VALUE` through a gateway ran on shard 0 only. The table then accepted the
value on one shard and rejected it on the others.

| Option | Against it |
|---|---|
| Run such DDL on all shards with two-phase commit | Adopted servers often have `max_prepared_transactions = 0`, and `ALTER DOMAIN ... ADD CHECK` would scan every shard under a lock, outside the change protocol. |
| Refuse by statement kind and object name | Misses `DROP SCHEMA ... CASCADE`, `DROP OWNED`, DDL in a routine, and a function behind a domain. |
| Run the statement, compare the dependencies' definitions, and roll back | Chosen; the others were not built. It costs one catalog query per DDL statement, and two if there are dependencies. |

One recursive query over `pg_depend` (`TableDependencies`) yields text without OIDs, so the same result
serves the guard, the preflight of a change, `adopt` and `verify`.

The comparison must precede the commit. A `DO` or `CALL` outside a transaction block commits by itself, so
on adopted servers it is refused if its code has DDL keywords. Dynamic SQL is already refused there.
