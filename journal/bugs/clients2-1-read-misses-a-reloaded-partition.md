# clients2-1: a READ COMMITTED query omitted a partition that was truncated and refilled

**Found by** a model tester of clients.

**Symptom.** Beside `BEGIN; TRUNCATE …; INSERT …; COMMIT`, a count over all shards returned 200 or 0 of 300 rows.

**Cause.** After a lost barrier, the read takes a REPEATABLE READ snapshot first, and its locks later. An older snapshot sees a truncated
or rewritten table as empty.

**Fix.** Such a portal binds, compares each locked relation's file with the one in its snapshot, and only then runs. A difference repeats
the read.

**Rejected.** Locking first: the gateway does not know every relation behind a view, and would hold locks on some shards while it waits on
others, which deadlocks with the loader.

**Test.** `clients2/read_misses_reloaded_partition.py`.

**Cost.** A read of `pg_locks` on each shard in a repeated attempt. A read that meets a new TRUNCATE in every attempt gets 40001 after 30 s.
