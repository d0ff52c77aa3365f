# `metadata recover` undoes acknowledged partition DDL

**Found by** a model tester of the promise audit.

**Symptom.** After the loss of all metadata disks, acknowledged partitions were missing and dropped ones existed.

**Cause.** If the read after the command failed, the gateway waited for the previous catalog version. A CREATE also succeeded if
its shard never answered, and a shard could answer before it had stored the catalog.

**Fix.** The gateway replies only once the owning shards have stored a catalog that it read after the command, and otherwise with
40003. So it does if the catalog version shows a recovery since the start of the statement, because a repeated command can then be
refused for its own effect.

**Test.** `audit/partition_ddl_across_metadata_recovery.py`.

**Cost.** Creating a partition whose shard is unavailable gets 40003 after 30 s; it succeeded after 10 s.
