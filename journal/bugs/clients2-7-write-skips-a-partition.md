# clients2-7: UPDATE and DELETE skipped a partition that had another server's partition's name

**Found by** a model tester of clients.

**Symptom.** On adopted servers, `DELETE FROM events` reported 20 of 30 rows, and left the rest.

**Cause.** The write of locked rows adds their partition's bounds, for pruning. It found that partition by name on any shard.

**Fix.** The shard must match too; otherwise no bounds are added.

**Test.** `clients2/write_skips_partition_with_repeated_name.py`.

**Cost.** None.
