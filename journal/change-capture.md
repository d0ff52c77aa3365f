# Capturing and replaying writes

**Problem.** The busiest partition takes 54,000 writes/s. A replay that costs more than 18 µs per write
never converges on one connection, and one that barely converges leaves Prepare a large backlog.

**Measurement.** PostgreSQL 15, a 300,000-row partition, 85,000 inserts and 15,000 updates, a shadow
with two indexes. Backend CPU in µs per write, median (range) of three, on a busy 32-core machine.

| Capture | Client write | WAL of the write | Replay |
|---|--:|--:|--:|
| None | 7.7 (7.4-7.9) | 341 B | |
| Key log, lookup by primary key (commit f3c74d5) | 14.1 (13.3-14.2) | 429 B | 30.7 (29.7-30.8) |
| **Key and `ctid` log** | 14.3 (14.0-14.5) | 437 B | **15.6** (15.3-16.0) |
| Row log (SQL prototype) | 12.7 (11.3-17.4) | 553 B | 13.5 (13.0-20.3) |
| Logical decoding with pgoutput (decoding only) | 7.7 | 341 B | 2.6 plus the apply |

**Decision.** Log the key and the `ctid`. It halves the replay cost for 8 bytes. Row logging is within
the noise of that, but its WAL grows with the row width, it copies TOAST values in the client's
transaction, and it needs an order among entries. Logical decoding costs clients nothing, but it
spent 4.0 µs per row skipping the copy's own WAL on one thread, needs `wal_level = logical`, and
PostgreSQL 15 loses the slot at a failover. Prepare would need triggers anyway.

A `ctid` can be reused, so the fetched row must also have the logged key. `VACUUM FULL` invalidates
all of them; the row count check then fails the change.

**Parallel replay.** Keys are hashed into up to four transactions with separate snapshots. A unique
value that moves between buckets can raise a false 23505, so any rejection is repeated as one serial
replay, which is exact. The first threshold, 20,000 entries per bucket, would have let the backlog
settle at tens of thousands of entries before a second bucket started; it is now 400.

**Log size.** VACUUM cannot remove replayed entries while a long query runs, and Prepare scans the log
with writers blocked. The trigger alternates between two tables, and the idle one is truncated.

**Switching without locks.** Logging, mirroring and disabling are bodies of one function.
`CREATE OR REPLACE FUNCTION` takes no table lock, so Abort cannot be blocked by a reader, and Prepare
replaces the bodies before it locks out writers. Steps commit locally and confirm replication
afterwards, so a slow standby never extends a lock.

**Verification.** CPU per row and side: `md5(row::text)` 4.25 µs, `hash_record_extended` 0.88 µs,
per-type hash functions 0.77 µs. The second was chosen; the third is not worth a table of types. Both
sides cost 1.8 µs, against 6.5 µs for the copy and two index builds. `ANALYZE` cost 1.16 µs per row
at the default target and 0.12 µs at 10, so the copy gets coarse statistics and autovacuum refines them.

**Fixed cost.** With 17 empty partitions, one transaction for all of them instead of two each cut the
build phase from 430 ms to 75 ms, and backend CPU per shard from about 470 ms to 310 ms. Most of the
rest is Begin: PostgreSQL creates each partition's files, and creates them again when the DDL rewrites.
