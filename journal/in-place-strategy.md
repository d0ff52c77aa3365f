# The in-place strategy

## Problem

Change A adds a column with a constant default and an index. PostgreSQL rewrites no row for it, so a
second copy of the table is waste. But copy-and-swap has two properties that plain DDL lacks: its
swap cannot fail after the yes vote, and it waits for no reader.

## Decision 1: the swap runs the user's DDL

| Option | Assessment (by reasoning; only the last was built) |
|---|---|
| Add the column early and hide it in the gateway | The gateway must rewrite `*`, whole-row references, COPY and INSERT without a column list; each miss breaks P1. The early ADD COLUMN still waits for every reader. |
| `CREATE INDEX ON ONLY` and `ATTACH PARTITION` at the swap | The attach locks each partition index exclusively, so even an index-only change would wait for readers. |
| Build partition indexes under temporary names; run the DDL unchanged at the swap | `CREATE INDEX` on the parent attaches matching indexes under SHARE. The result is PostgreSQL's own. |

The third option depends on what "matching" means. PostgreSQL's comparison does not cover sort
order, so `(v DESC, n)` could be attached to `(v, n)`. A change may therefore not create two indexes
on the same columns, and a shard drops the temporary indexes of earlier aborted changes first.

## Decision 2: PostgreSQL decides eligibility

A list of safe statements would have to follow each server version. Instead the DDL runs on an empty
copy, and `pg_stat_get_xact_numscans` shows whether it would read rows: a validation, rewrite or
index build starts a heap scan even on an empty table. The tests confirm this on 15 and 18.

The first design probed the parent only and computed partition index names in Java. It was unsound:
`CREATE INDEX p1_pkey` passes on the parent alone and fails at the swap, after COMMIT. Each shard
now probes a copy of all its partitions. Asking what else can fail or differ after the vote gave
three more rules:

- Dropped columns count towards the limit of 1,600 on the live table, but the copy has none.
- A user-defined type can be dropped between vote and swap, because nothing depends on it yet.
- `DEFAULT now()` and `'now'` would give existing rows a different value on each shard. Substituting
  the plan's constant needs a parser for column definitions; these changes are copied instead.

An index is maintained before the change commits, so it must not reject writes. That excludes unique
and expression indexes. A predicate is accepted if all its functions are leakproof, since those
raise no value-dependent error. The index entry size limit remains visible; excluding it would
exclude every `text` column, including change A's.

## Decision 3: readers

ADD COLUMN needs ACCESS EXCLUSIVE. After COMMIT a shard cannot serve until it has swapped, so a
running query either stalls all writers or must end.

| Option | Assessment |
|---|---|
| Vote only when no long query runs | Never finishes under overlapping long queries. |
| Hold new reads from Prepare to the swap | A cross-shard read that is pinned on one shard and held on another blocks the first shard's vote. |
| Wait, then fall back to copy-and-swap on that shard alone | Chosen. Both strategies give the same table, so shards need not agree. The wait lasts about as long as the copy would, which bounds the total at about twice the copy. |

A query can still start between a shard's vote and its swap. If it has returned no row, the agent
aborts it after 10 ms and the gateway repeats it on the new schema. Otherwise writers wait up to
500 ms and the query gets 40001. In that case in-place misses the goal of 100 ms with no query
killed; copy-and-swap does not wait for readers.

Two tests hung on a wrong assumption: that an idle READ COMMITTED transaction holds no snapshot.
Under the extended protocol its last portal keeps one, and `CREATE INDEX CONCURRENTLY` waits for it.
One idle JDBC transaction thus blocks an index script indefinitely. Here it triggers the fallback.

## Measurements

`bin/lockstep bench rewrite --warmup 6 --methods ...` at 6ff7bab, on an otherwise idle 32-core AMD
EPYC machine: one shard with three copies on one disk, 17 partitions, 5.1 million rows, 3,000
writes/s, PostgreSQL 15. Write p99 before each method was 5 to 9 ms, except 71 ms in one run of the
serial script. The scripts only build the partition indexes; in-place is timed from validation to
COMMITTED, and always ran last.

| Method | Runs | Seconds, median (range) | Write p99 during, ms | Longest write, ms |
|---|--:|--:|--:|--:|
| Script, 1 at a time | 3 | 6.3 (6.1-8.5) | 20-68 | 28-91 |
| Script, 2 | 3 | 3.4 (3.3-3.4) | 29-30 | 39-43 |
| Script, 4 | 3 | 1.9 (1.8-2.4) | 44-158 | 54-170 |
| Script, 8 | 3 | 1.2 (1.2-1.3) | 60-116 | 71-124 |
| In place | 6 | 3.7 (3.1-4.1) | 40-139 | 64-393 |

In-place is 1.7 times as fast as the serial script, against a target of 2, and slower than the
parallel scripts with the same p99. No method, not even the serial script, keeps p99 within twice
its earlier value. The time is that of about two workers out of eight, so the likely limit is the
adaptive throttle reacting to those latencies; its allowance was not recorded. These runs predate
`wal_init_zero = off` and WAL compression for change sessions, and have not been repeated.

The 393 ms write was attributed to a query blocking the swap, which prompted the restart of reads.
That guess is unconfirmed and probably wrong: this workload has only short indexed reads. The
restart is covered by tests, and its gain is not measured.

Time with the gate closed, for change A's shape on empty partitions (three runs each, on a machine
with a load average above 100):

| Partitions | In place, ms | Copy-and-swap, ms | Begin to READY, in place / copy, s |
|--:|--:|--:|--:|
| 17 | 10, 14, 15 | 1, 2, 27 | 0.7-1.4 / 0.5-2.5 |
| 100 | 31, 66, 138 | 2, 3, 5 | 2.4-3.2 / 1.7-2.5 |
| 500 | 207, 208, 220 | not run | 9.6-9.9 / not run |

The last column includes planning. At 0.4 ms per partition the first limit of 500 broke the 100 ms
goal, so it is 200. On empty partitions in-place is no cheaper than a copy: the probe creates the
same hierarchy, and the concurrent builds come on top.
