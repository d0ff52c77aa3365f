# Direct DDL between the vote and the swap

## Problem

A yes vote cannot be withdrawn, but a direct client can still alter an adopted table. The swap first
undid such DDL silently, and later copied the table again. `DirectDdlTest` showed on that version:

- A `GRANT` or an index cost a whole second copy, during which gateways waited.
- Column comments and storage modes were not in the fingerprint, and were still undone.
- A new partition lost its own indexes, constraints and defaults. Together with a renamed column it
  failed every swap.
- An in-place change failed every swap after a dropped partition or a renamed column.

## Options

| Option | Against it |
|---|---|
| Refuse the DDL with an event trigger | Needs a superuser |
| Hold a lock from the vote to the swap | Ends with the agent's session, blocks neither GRANT nor CREATE VIEW, and all clients queue behind a waiting ALTER |
| Run the change natively in the swap | Blocks all clients for a table rewrite |
| Translate each new object to the new schema | Reimplements PostgreSQL's renames, conversions and cascades |
| Run the change again on an empty clone, and give the copy what differs | Chosen |

## Reconciliation

In a transaction that rolls back, the copy's namespace is renamed and Begin's code builds a new empty
shadow under the same name. Equal definitions then deparse to equal text. The differences in indexes,
constraints and properties are applied to the copy, and the two are compared again. If they still differ,
the second copy remains as the fallback. A new partition takes the same path, so it needs no code of
its own for local objects.

Rows are reused only if the columns, heap files and row mapping are unchanged. The heap file counts
because `ALTER v TYPE text USING v || 'x'` changes every value, no type, and fires no trigger.

Views, triggers and statistics objects are deparsed before the exchange and defined again after it.

**Surprise.** The first version never converged on PostgreSQL 15.20. That release keeps an attribute
version, `pg_attver`, in every column's `attoptions` (`src/backend/catalog/README.attver.md`); 18.6 does
not. It also explained why the rewrite above was already detected on 15, by accident. Begin had been
running one ignored `ALTER ... SET (pg_attver=...)` per column and partition, and now skips them.

**Found by generated DDL.** The differential test now also runs random direct statements after the vote.
In 3 of 240 seeds a client's `CREATE INDEX` attached the temporary index of an in-place change, and the
swap built its own under the lock. Such an index is now renamed and left to the client, and built again.

## Cost

The wider fingerprint doubled the swap's locked section, from about 28 to 54 ms. The comparison now runs
before the lock, and under the lock only the row versions of the catalog are compared. With 17 empty
partitions of 20 columns, PostgreSQL 15, a loaded machine, and three alternating runs of 7 swaps:

| Median (range), ms | Before | After |
|---|--:|--:|
| Longest wait of a direct client | 27 (21-54) | 16 (13-30) |
| Whole swap step, for which gateways wait | 75 (56-164) | 128 (99-247) |

## Left as it was

Column DDL still costs a second copy, since the mirror did not carry the new values. Foreign keys,
policies, other roles' views and DDL that PostgreSQL itself could not combine with the change block the
swap with a logged cause. When a copy restarts, the old checkpoints are dropped in the transaction that
creates the new ones, because their existence is the only record of a fallback from in-place.
