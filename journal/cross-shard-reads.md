# Merging reads without an SQL engine

**Problem.** A cross-shard SELECT must equal one PostgreSQL's answer, including collation, NULL order
and the scale of a numeric `avg`, in bounded gateway memory.

| Option | Result |
|---|---|
| Compare and aggregate in Java | Needs ICU, numeric and interval semantics. Kept only for sort keys whose binary format has a known order. |
| Copy partial results to a temporary table | General, but costs four more round trips. Used above 5,000 values. |
| Pass partial results as parameters of a VALUES list | No further round trip. Used below 5,000 values; the crossover is not tuned. |

- `(shard query without rows) UNION ALL VALUES …` gives the values their collations, which the wire
  protocol does not carry.
- Values travel in binary format, so `extra_float_digits` and `DateStyle` cannot change them. A binary
  DataRow is also a binary COPY tuple, so the gateway decodes nothing.
- The planner has no types. PostgreSQL describes each candidate plan; a rejected one gives way to a
  more general one, down to copying the filtered rows.
- Grouping by the underlying columns is not always finer than grouping by an expression: `1.0` and
  `1.00` are one numeric group and two text groups. Such columns are also grouped by their text.

## Measurements

Medians in ms, alternating between a gateway (6 shards, 3 replicas, TLS) and one PostgreSQL 15 with
default settings (no TLS, no standby). One million rows in 120 partitions, psycopg 3, unprepared. The
32-core machine had a load average near 100 and the JVMs were cold, so only large ratios mean
anything. Large queries ran 3 to 5 times, small ones 100 to 200 times, the INSERT once.

| Query | Gateway | PostgreSQL |
|---|---|---|
| One row by id and day | 4.3 | 0.8 |
| One row by id only | 16.7 | 7.5 |
| `ORDER BY id DESC LIMIT 10` | 12.3 | 5.3 |
| `count(*)` | 34 | 53 |
| `sum` and `avg` in 20 groups | 64 | 115 |
| All rows | 1,658 | 495 |
| All rows by `id` (merged in the gateway) | 850 | 1,559 |
| All rows by a numeric (temporary table) | 2,460 | 1,283 |
| `count(DISTINCT text)`, all distinct | 1,063 | 940 |
| `INSERT … SELECT` of all rows | 16,926 | 5,443 |

The unordered scan ran first and was slower than the ordered one; the cause was not examined.

The worst gap was subqueries, which copied the whole table. An uncorrelated single-table subquery is
now planned like a top-level query. Old and new were timed once each, in that order:

| Query | Before (6ff7bab) | After | PostgreSQL |
|---|---|---|---|
| `SELECT count(*) FROM (SELECT * FROM t LIMIT 5) s` | 824 | 32 | 4 |
| `SELECT EXISTS (SELECT 1 FROM t)` | 199 | 38 | 4 |
| Two scalar aggregate subqueries | 1,782 | 68 | 61 to 96 |

**Bug found.** Planning on a separate session waited for the lock of the client's own uncommitted
TRUNCATE. After a write, planning now uses the client's session under a savepoint. Temporary tables
still need a separate session, because a transaction that has used one cannot be prepared; that
session has a lock timeout of 10 s.
