# Following partitions that a job creates on an adopted server

**Problem.** A partition that was created directly on a server was unknown to the catalog until the next
`adopt`. A filter on its key selected no shard, ran on shard 0, and returned no rows or `DELETE 0`. The
same DDL aborted a running copy, and only at its end.

| Option | Against it |
|---|---|
| Agents poll and record | Wrong answers for one poll interval. |
| An event trigger | Needs a superuser, and cannot reach the metadata before the DDL commits. |
| Run every statement that can match an unknown key on all shards | Joins in writes, `FOR UPDATE ... LIMIT` and SERIALIZABLE would be refused where one shard suffices, and an `INSERT` has no target. |
| Poll, and also confirm on demand | Chosen. The others were not built. |

A stale map is wrong in two ways, and each has its own check.

- **A key outside the known partitions.** The gateway already confirmed its catalog with the metadata
  in this case. For an adopted table it now first makes every agent record its new partitions.
- **A known partition has left its server.** Only that server can know. A check at admission is too early:
  the likely victim is a statement that waits for the lock of the `DROP`, and then finds nothing. The
  check therefore runs at BindComplete, or before a batch commits, when the statement holds its locks
  (`AdoptedCatalogTest.followsAPartitionThatMovesWhileAStatementWaits`).

**A hazard found in the design.** Removing a partition from the catalog makes the shard drop the relation
of that name. After `DETACH` and `ATTACH` with other bounds, that would have destroyed the rows. The agent
first renames its own record of the partition, so the catalog's drop finds no relation.

**During a copy** each scheduler round compares the live partitions with the checkpoints. A new partition
starts as PENDING and is copied like any other, because an attached one can be large. A build error counts
as transient while the two sets differ, since a dropped partition fails with 42P01 before the next round.

**Overlaps.** The metadata rejects a partition that overlaps another server's, and a read by key then saw only
the recorded one. Asking every agent before every read would cost 120 calls per statement (not built). The agent
instead stores its rejected partitions in the catalog. Gateways do not poll, so the shard of the recorded partition
declares older catalogs stale. A read can still miss the overlap for one poll and one view refresh. Plain inserts
continue: they lose nothing, and one stray empty partition should not stop ingestion.
