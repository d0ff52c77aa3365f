# revert-row-movement: a row that changes its partition loses its retained values

**Open.** `RetainedSchemaTest.keepsTheOldValuesOfARowThatMovesToAnotherPartition` shows it.

PostgreSQL runs an `UPDATE` that moves a row as a delete and an insert, and fires those AFTER triggers. The log of a reverse
change therefore has no link between the two keys. The row and its current values survive a revert, but its dropped columns get their defaults
and its converted ones are cast back. A gateway allows such an update only between partitions of one shard.

A BEFORE UPDATE trigger sees both keys, but makes every update lock its row first. The two retained partitions can also
be on different shards after a move, and each partition's log is replayed by itself.
