# Revert: the protocol, and changes that DDL alone can undo

## Problem

A wrong `ALTER … TYPE integer` reduced 9,973 distinct values to 101, and the old rows were gone when the command returned.
P2 forbids a return to the old schema version, and P8 forbids objects that no change owns.

## The reverse is an ordinary postponed change

Its plan and version are part of the submitted plan, so the metadata at the COMMIT and each shard at its swap derive the same record.
Status, cancel, the change slot, the vote, groups, partition DDL and recovery then needed no second implementation.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When are the id and version allocated? | At the submission | At the COMMIT: a shard needs the names of the retained objects before it, and a recovery that commits in doubt would have none. |
| How does a shard start it? | In the swap's transaction | A `Begin` step: writes between the swap and that step would be missed. |
| A cancel that precedes a shard's swap | The shard ignores the reverse change until it has swapped, and then rolls it back | The usual tombstone: the swap would then create objects of a change that has already ended there. |
| Who expires it? | The metadata's tick | The lease holder: its `DecideAbort` can overtake a revert request that was already accepted, and it needs a running coordinator. |
| A shard is lost for 45 s | The reverse change waits | The shard timeout: its abort destroys the only copy of the old values. So a revert has no final answer until the shard returns or the retention ends. |

A metadata recovery and a restore still abort it, like every undecided change. Keeping it would need a rule for the reverse's votes in both.

## Inverse DDL

The method follows from the statements, not from the strategy. Both changes of the reference run only add objects, so `DROP COLUMN` and `DROP INDEX`
undo them on whichever shard now owns a partition. They need no capture, no retained table and no reverse move.

The inverse comes from a comparison of the catalog before and after the change on an empty copy, by OID and attribute number. It is accepted only if
running it there restores the description. A table of inverses by statement type was rejected: it would need PostgreSQL's generated names and every implicit drop.
The comparison cannot see `TYPE int USING x + 1`, so any conversion selects the old tables.

`SET NOT NULL` and `ADD CHECK` would pass that proof as inverses, but are never generated: the in-place strategy enforces them from their validation on,
which would fail the writers of the new schema.

## Hidden objects

The swap renames a dropped column or index, adds an empty substitute under the old name, and then runs the user's statements unchanged, which drop the substitute.
Rewriting the statements would have had to cover implicit drops and multi-action statements. Each hidden column costs one more attribute number.

The existing mask assumed that hidden columns are last and have their defaults. A dropped column breaks both, so a positional `INSERT` always gets a column list,
and the `Failing row contains` detail is removed.

A first rule kept any non-unique index. But a B-tree rejects an entry over 2,704 bytes, which is one reason to drop an index, so only indexes with bounded entries stay hidden.
