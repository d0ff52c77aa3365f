# Hidden columns and early constraints

## Problem

A new column with an index on it copied the whole table, although PostgreSQL rewrites no row for it. The index
can be built only on a column that exists, and no client may see that column before the commit.

## Decision 1: the agent hides the column

Only the last option was built; the others were rejected by reasoning.

| Option | Assessment |
|---|---|
| A view per schema version | Breaks COPY FROM, system columns and grouping by primary key for every statement, and needs a view per partition. |
| The gateway rewrites, after the catalog announces the column | Needs a catalog version at submission and a minimum version on each shard. The metadata does not learn when an abort's cleanup ends, so the rewriting could not stop. |
| The agent rewrites from the parse tree | It knows exactly when its own table has the column. No metadata or protocol changes, and a shard that copies does nothing. The busiest host parses each distinct statement once. |

A prototype view over 17 partitions on plain PostgreSQL 15 refused COPY FROM, `xmin`, grouping by primary key,
`ON CONFLICT ON CONSTRAINT` and `TABLESAMPLE`, and an error's detail showed the hidden value to a superuser. A prepared update took
0.48, 0.65 and 0.81 ms through it, and 0.56, 0.50 and 0.70 ms directly, alternately on a busy machine. Speed does not decide.

The column has a temporary name, so a reference by its final name fails as it would anyway, and catalog filters
need no state. The price is that the swap still takes ACCESS EXCLUSIVE for the rename.

The order is: commit a composite type of the visible columns, publish the mask, wait for the current holders of
the gate, add the columns. The type is the durable record from which a new primary restores the mask.

## Decision 2: rehearse instead of enumerating

The swap can no longer run the user's ADD COLUMN. Its replacement is derived from the catalog of the empty copy,
and the whole plan then runs on that copy. A scan in the swap, an error, or any difference from the user's
statements plans a copy. `COMPRESSION` on a hidden column is one such case, and has no rule of its own.

## Decision 3: scan before enforcing

PostgreSQL enforces a NOT VALID constraint at once. For `ADD a int; ALTER a SET NOT NULL` that would reject every
insert until the validation failed. Each partition is therefore scanned first. A constraint costs two reads of
the table instead of one.

## Decision 4: an empty table holds new dependencies

An enum column or a trigram index copied the table, because the type or operator class could be dropped between the vote
and the swap. Adding the column early would protect a type, but not the function of a default or an operator class.
The build now commits an empty parent with the new definition, which PostgreSQL and the agent's dependency guard treat
like the live table. The vote waits for a DDL transaction that ran before that table existed.

## Measurements

The engine alone on PostgreSQL 15, without clients or standbys, on a 32-core machine with a load average of 15 to 26.

| 17 partitions of 1,000,000 rows, alternating | Seconds from planning to cleanup |
|---|--:|
| A new column, and an index on old columns (text, int) | 14.1, 12.9, 12.3 |
| A new column, and an index on it (int, int) | 8.9, 10.2, 8.7 |

The key types differ, so this shows only that hiding adds no large cost.

| Empty partitions, one run each | Swap, ms: column only / index on an old / on the new column | Planning to vote, s |
|--:|--:|--:|
| 200 | 111 / 57 / 46 | 2.0 / 3.0 / 3.6 |
| 1,000 | 189 / 226 / 213 | 6.7 / 13.3 / 16.7 |

The limit per shard therefore rose from 200 to 1,000 partitions. [Planning on a sample](in-place-at-scale.md) later removed it.

## What failed

- The Flyway test hung once its migration ran in place. Flyway holds its lock in an idle transaction, whose
  completed portal retained a snapshot, and CREATE INDEX CONCURRENTLY waited for it. Closing the client's portal
  was not enough: the agent's own write probe left another.
- PostgreSQL 15 lists a NOT NULL column in `table_constraints` under a name made of numbers, which the filter by
  name missed. The differential test found it.

As a further check, `QueryDifferentialTest` ran once with a hidden column on its three main tables and on the
grammar fuzzer's four, and found no difference.
