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

## Foreign keys and policies

Either one, added after the vote, left a COMMITTED change unapplied on that shard until an operator dropped
it. Preventing them fails for the reasons in the first table, so the swap carries them. A policy is deparsed
like a view. A foreign key has to be validated:

| Option | Against it |
|---|---|
| Add it in the swap | Scans the referencing table under ACCESS EXCLUSIVE |
| Add it to the copy before the swap | A cascading delete can reach the copy before the mirror does, which then raises 40001 |
| Set `convalidated` in the catalog | Needs a superuser, and is wrong if the change converts the values |
| `NOT VALID` in the swap, validated by the cleanup | Chosen. PostgreSQL 15 refuses that on a partitioned table, so the partitions get the key first and the parent attaches it later. |

Only the last was built. Before the vote a foreign key still aborts the change, since only then can a
conflict with the change be refused. `DirectDependentTest` compares each result with plain PostgreSQL.

- Columns were matched by name, so after `DROP v; ADD v text` a view would have moved to the wrong column.
  They are now matched by position, and the retired table's columns get their new names before the deparse.
- `ADD code int REFERENCES codes` needs a second copy, but obstacles were checked first, against a copy
  that lacks the column. They are now checked once the copy is current.
- **Bug in the first version.** For a key to a partitioned table, PostgreSQL generates one more constraint
  per partition. One of those took the name of the next key. Placeholder constraints now reserve the names.
- Validation fails under `FORCE ROW LEVEL SECURITY`, because the agent runs with `row_security = off`.
  Turning that on would mark a key valid after checking only the visible rows, so the cleanup waits for `BYPASSRLS`.

**The tests' retry.** It accepted 40001 from every swap, which could hide a false conflict. It again accepts
only class 55, and the two tests that cause a conflict allow one. Reading that path showed that a GRANT
between two lock attempts was reported as 0A000 instead of 40001.

## Left as it was

Column DDL still costs a second copy, since the mirror did not carry the new values. Publications,
other roles' objects and DDL that PostgreSQL itself could not combine with the change block the
swap with a logged cause. When a copy restarts, the old checkpoints are dropped in the transaction that
creates the new ones, because their existence is the only record of a fallback from in-place.
