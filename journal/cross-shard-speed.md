# Closing the gaps to one PostgreSQL

**Problem.** `bin/time-gateway` showed most large cross-shard operations near one PostgreSQL or ahead of
it. The exceptions were `INSERT … SELECT`, sorts by a numeric, small statements and, with 2,000
partitions, catalog queries.

**Method.** One cluster of 3 shards on tmpfs had an old and a new gateway. Each statement alternated
between them and a plain PostgreSQL 15. Figures are medians in ms, of 3 runs for large inputs, 7 for
catalogs of 2,000 partitions and 3 s of runs for the others. The machine was shared (load average 20 to 70
on 32 cores), so compare only within a row. [component-measurements.md](component-measurements.md#sql-through-a-gateway) has later figures.

| Change | Case | Before | After | PostgreSQL |
|---|---|--:|--:|--:|
| One array parameter per column instead of a VALUES list | `INSERT … SELECT`, 500,000 rows | 3,143 | 2,240 | 1,346 |
| The same, and reading one batch from each shard in turn | The same | 2,865; 2,928 | 1,013; 856 | 1,328; 1,256 |
| The gateway compares binary numerics | `ORDER BY` a numeric, 1,000,000 rows | 1,828 | 634 | 1,254 |
| A repeated query stays prepared on the shards | Filter / `GROUP BY`, 3 rows | 1.83 / 2.87 | 1.50 / 2.19 | 0.56 / 0.65 |
| The same, no transaction and a cached header | `COPY TO`, 3 rows | 3.62 | 2.10 | 1.29 |
| Queries share the planner's descriptions | `GROUP BY` with a new constant each time | 6.66 | 5.19 | 1.48 |
| Foreign key queries read no other shard; psql's functions need no transaction | `\d table`, 12 partitions | 51 | 32 | 7.0 |
| Only the partitions and properties that a query can see are fetched | `\d partition` / `\dt` / `\di`, 2,000 partitions | 485 / 282 / 309 | 147 / 38 / 89 | 4.5 / 13 / 24 |
| Hidden relations are tested by index, not by a scan of `pg_class` | `\d partition` / `\d table`, 2,000 partitions | 113 / 99 | 79 / 79 | 4.8 / 35 |

## Wrong guesses

- Parsing 16,384 parameters seemed to be the cost of `INSERT … SELECT`, but arrays gained only 1.4x. The
  source was read shard after shard and had the target's key, so each batch went to one shard while the
  others were idle.
- The full scan that once took 3x ([cross-shard-reads.md](cross-shard-reads.md)) did not reproduce: 503
  against 596 before any of these changes.
- The manual said that `\dt` and `\d table` need only shard 0. Both read every shard: `\dt` because its
  `CASE` labels contain `'i'`, and `\d` for foreign keys, which no sharded table has.

## Not changed

A small multi-shard INSERT has four sequential round trips, three of which wait for WAL: the statements,
PREPARE, the decision and COMMIT PREPARED. A system call trace of an agent showed no other work on that
path. Two ways to shorten it were rejected without being built:

- Sending PREPARE with the statement saves the one round trip that has no WAL wait. But a part would be
  prepared while another waits for a row lock, and shards abort a prepared part after 1 s.
- Answering before COMMIT PREPARED lets the client's next read miss its rows.
