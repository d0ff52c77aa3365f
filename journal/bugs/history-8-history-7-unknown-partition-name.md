# A gateway that does not know a partition bypasses its gate

**Found by** a model tester of history.

**Symptom.** A gateway that was cut off from the metadata inserted into a new partition by its name during a move; about 30
acknowledged rows were lost in each move (history-8). Without a fault, the name got 42P01 on another gateway for up to 200 ms
(history-7).

**Cause.** An unknown name is routed to shard 0 as an unpartitioned table, with no table version. Shard 0 refused an old catalog
only for the names of new tables.

**Fix.** Shard 0 reads the names and ids of all partitions with its catalog, and answers STALE if a statement names one that is
newer than its catalog version (`PartitionNames`). CREATE waits until shard 0 has read the names. Raising the minimum version of
shard 0 instead would stop every unpartitioned table for a gateway without the metadata; repeating a statement after 42P01 fails
in a transaction.

**Test.** `history/stale_gateway_writes_pass_the_handoff.py`, `history/new_partition_unknown_on_other_gateway.py`.

**Cost.** One more call in CREATE, and a list of all partition names in the view of shard 0. Its stored catalog lacks the
names of other shards, which at first gave 42P01 again after a restart, so a new primary reads them before it serves unpartitioned tables.
