# `verify` missed corrupt pages, and failed for a healthy cluster (operator-13, operator-14)

**Found by** a model tester of the operator's tools, and two intermittent tests.

| Id | Cause | Fix |
|---|---|---|
| operator-14 | Only sharded tables were read. | Without a table name, the unpartitioned tables and materialized views are read on every replica of shard 0. |
| operator-14 | A scan does not read the file of a cached page. | A function compares each page of the files with its checksum, using the library of `pageinspect`. It skips the pages that were modified since the last checkpoint. |
| operator-13 | The shards were compared with an earlier catalog. | Partitions that were created or dropped meanwhile are optional. A failure is repeated if the catalog has changed. Beside a running change the result is INCOMPLETE. |
| Exit code 2 under load | Probably the 10 s timeout of the first metadata call; the failing runs kept no message. | The timeout is 30 s, as for changes. |

**Rejected.** `pg_basebackup --target=blackhole` also verifies checksums, but forces a checkpoint and reads the whole disk.

**Tests.** `operator/verify_misses_corrupt_heap_page.py`, `operator/verify_fails_beside_partition_creation.py`.

**Cost.** `verify` reads each heap file once more. Its JSON has `running_change_id` and `unpartitioned_tables`.
