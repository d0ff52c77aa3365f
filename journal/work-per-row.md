# The work of a rewrite per row

The median shard of the [reference run](full-size-profile-0.2.md) took 3.4 times as long as PostgreSQL's own work. This page asks
how much of Lockstep's work per row can go. All figures are CPU times on PostgreSQL 15, on a shared machine with a load average of 20 to 120.

## Where it goes

Change B on one shard without standbys or clients, 17 partitions of 300,000 rows, restricted to two processors: PostgreSQL used
10.4 µs per row, and the agent 1.2. By the durations in the server's log, which include waits for a processor:

| Index builds | COPY in | COPY out | Verification | ANALYZE | Everything else |
|--:|--:|--:|--:|--:|--:|
| 35% | 26% | 14% | 13% | 7% | 5% |

## Sort memory: adopted

Each build had 64 MiB per worker. A smaller sort fits the caches, but below some size it needs a second merge pass.
The table has µs per row for the two indexes of change B, and the bytes per row that both builds write. Sizes alternated.

| MiB | 300,000 rows, median of 21 | Bytes | 12,000,000 rows, two runs | Bytes |
|--:|--:|--:|--:|--:|
| 1 | 2.32 | 202 | | |
| 2 | 2.51 | 202 | | |
| 4 | 2.37 | 137 | | |
| 8 | 2.49 | 137 | 2.63, 2.25 | 178 |
| 16 | | | 2.64, 2.96 | 114 |
| 32 | | | 3.25, 3.51 | 114 |
| 64 | 2.81 | 73 | 2.94, 3.38 | 114 |

Change A's `CREATE INDEX CONCURRENTLY` on 300,000 rows took 1.72 µs with 4 MiB and 2.08 with 64 (medians of 15).

A fixed 8 MiB would be fastest while everything is cached, but its further passes reach the disk for a large partition. `SortMemory`
therefore takes the least size that merges in one pass: the square root of the heap's size times 272 KiB, from 4 to 64 MiB. That is
4 MiB for 300,000 rows, 23 for 2 GB, and the old 64 from 15 GB on. A parallel build keeps 64 MiB per worker: PostgreSQL starts no worker
with less than 32, and 32 gained nothing. The price is a sort file for small partitions, which is deleted within a second.

## Not adopted

| Option | Measurement, µs per row | Reason |
|---|---|---|
| `jsonb` as its stored bytes | COPY out and in: 2.8 instead of 5.1 | It needs a type whose input is an unchecked `jsonb` value, and a cast. A cast has no privilege, and a client's expressions run in the agent's sessions, so a client could forge a value and read or crash the backend. Without the cast, a superuser must edit the catalog for each partition. |
| The same for the row hash only, which is safe | 0.73 instead of 1.00, twice | 5% for a function that only a superuser can install, so adopted servers would need the old form too |
| Nested hash functions instead of a record's hash | 0.53 to 0.88, against 0.59 to 0.81 | No gain |
| ANALYZE with a statistics target of 25 | 0.22 instead of 0.86 | An old partition is never analyzed again, and would keep 25 common values instead of 100 |
| ANALYZE without the `jsonb` column | 0.45 | A column list does not reset the counter of modified rows, so autovacuum would repeat all of it |
| Copying the statistics of unchanged columns | One column takes 0.18 | Before version 18 only a superuser can write them. The cost is fixed per partition, and negligible at 20 GB. |
| A faster relay | The agent's profile is flat; the driver's and our COPY loops have 6% of its samples | The rest is compilation, the interpreter, RPCs and socket calls |
| Creating a partition's indexes only after its copy | Part of the 5% above | Index names and parents would need a second derivation |
