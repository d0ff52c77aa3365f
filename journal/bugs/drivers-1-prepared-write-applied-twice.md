# pgjdbc applied one INSERT twice

**Found by** a model tester of drivers: 40 autocommit INSERTs with `RETURNING *` and an enum column stored 75 rows.

**Cause.** A batched write commits before the gateway compares its result with the client's description. The enum's OID
differed, because adopted servers' OIDs were not translated, or shard 0 was down. The client got "cached plan must not change
result type", which pgjdbc takes for a statement without effect, and repeats.

**Fix.** A committed result never gets that error. Its OIDs of user-defined types are not compared, since the catalog version
has not changed; any other difference gives 40003. Adopted servers' OIDs are translated too, so reads no longer get the error either.

**Cost.** On adopted servers, two queries per user-defined type, shard and gateway every 10 s.

**Test.** `drivers/prepared_write_applied_twice.py`, also with `--own-servers`.
