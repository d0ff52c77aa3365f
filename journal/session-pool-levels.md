# Session pools without deadlock

600 clients with two-shard transactions committed nothing for 10 s and then got 53300. Each pool was full of
transactions that waited for a connection of another pool.

| Option | Verdict |
|---|---|
| Acquire in shard order | A transaction's shards are unknown at its first statement |
| Abort a waiter early | The freed connection goes to another first statement, and applications see errors |
| One reserve for all later shards | Three-shard transactions fill it with their second sessions |
| A reserve per number of sessions held | Chosen: the waiter that holds the most always gets one |

They were compared by reasoning. Of 150 connections, 7 require one held session and 11 require 2 to 12. Freed shared
connections go to the highest level, or a transaction's second statement would queue behind hundreds of first ones. Every
eighth goes to the oldest waiter, so that first statements do not starve.

The argument fails if a client gets its third connection while it waits for its first, which parallel requests allow.
Multi-shard statements therefore try all pools at once, and if one is exhausted, release everything and wait in order.
A read does this in its barrier request; a write pays one round trip. COPY joins shards without this step. A cycle that
includes row locks can also still fill the reserve. Both end at the 10 s timeout.
