# Adding and removing shards

**Generated values.** Shard `i` of `n` generates the values `i mod n`. With one more shard, the classes `i mod n+1` intersect
all old ones, so every shard would have to switch at one instant, beyond the highest position of any.

| Option | Problem |
|---|---|
| Lock the sequences on all shards, and switch them together | Needs a two-phase commit; one long transaction delays the inserts of all shards |
| Switch one shard at a time, to a position far ahead | Safe only while the others stay below it, which an interrupted command cannot ensure |
| Reserve 1,024 classes from the start | An `integer` would last for 2 million rows per shard, and existing tables lack the reserve |
| **Double the stride** | Up to half of the values are unused until the cluster grows into them |

`i mod 2n` is a subset of `i mod n`, so each shard switches in a local transaction, in any order, and an interruption leaves
the values unique. A new shard then starts beyond all positions. Its class can be a part of a removed shard's, so a removal
first advances shard 0 beyond that shard.

**The schema of a new shard.** A shard can already repeat the committed changes that it lacks. For a new one that would
replay every change and every move, and fail on a type that was dropped since, or a sequence that a restore renamed. It instead
gets `pg_dump` of the parent tables of shard 0. No change can start meanwhile.

**Ids are never reused.** Removing only the highest ids would have kept them dense. But the history of a table names the shards
of its moves, and an operator removes the hosts that are old, which have the lowest ids.

**The metadata owns the membership.** `replace-host` sends addresses to each node, and must be repeated for one that was down.
A coordinator that was down during `add-shards` could then never supervise the new shards. So nodes poll a version number,
and rewrite their own cluster file. Only the shard nodes must confirm a joining shard: one that did not ask it for prepared
transactions could delete a decision record too early.
