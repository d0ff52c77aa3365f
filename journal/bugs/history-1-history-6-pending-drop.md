# A partition whose DROP waits serves beside its successor

**Found by** a model tester of history.

**Symptom.** After a DROP got 40003 behind a reader, a successor on another shard gave duplicate keys and lost writes (history-1);
one on the same shard stopped the table there (history-6).

**Cause.** The metadata released the bounds at once, and the shard refused older catalogs only from the commit of its drop on.

**Fix.** A drop leaves a pending `DropRecord`, which reserves the name and bounds until the shard has applied and replicated it
(`DropConfirmer`). The shard refuses older catalogs as soon as it reads the record. An UPDATE cannot move a row into those bounds,
and `DROP TABLE IF EXISTS` of the name waits for the drop. `DETACH … CONCURRENTLY` would also hide the rows from scans at once,
but PostgreSQL allows one pending detach for each table and none beside a DEFAULT partition.

The first version took the pending drops from the gateway's cached catalog, which a confirmation does not replace, so an UPDATE
of no rows still got 23514 (commit2-4). That refusal now reads the metadata first.

Scans of the parent still returned the rows, and an UPDATE with a computed key could reach the partition. A statement whose
condition or new key can match the dropped bounds now waits in the gateway until that shard has applied the drop (`PendingDrops`),
as it would in PostgreSQL. A transaction that already uses the table precedes the drop, and continues.

**Test.** `history/blocked_drop_keeps_serving_rows.py`, `history/recreated_partition_blocks_its_shard.py`, `CatalogHandlerTest`.

**Cost.** Snapshot format 5, and one more log entry for each drop. The successor gets 55006 while the old shard is down or the
reader runs. Meanwhile scans that include the dropped bounds get 40001 after 30 s.
