# Routing without a full SQL parser

The scanner chosen here was replaced: see [parse-tree.md](parse-tree.md).

**Problem.** The gateway must find every table reference and every partition key condition. A missed
reference is a silent wrong answer: each shard has the parent table, so the query succeeds on one
shard's partitions.

## Options

| Option | Evidence | Result |
|---|---|---|
| JSqlParser | Parsed 29 of 36 sample statements in the dependency trial, at 25,000 INSERTs/s per thread. | Would reject valid SQL. |
| Druid | Parsed 19 of 36, and printed some back with another meaning. | Unsafe. |
| A lexer and a scanner for clause structure | Needs only reserved words and parenthesis nesting. | Chosen. |

The client's text is edited by offset and never printed from a tree, so syntax that the scanner does
not know reaches PostgreSQL unchanged. An unrecognized condition selects all partitions.

## Decisions

- **A comparand must match a closed grammar of constants.** Taking "whatever follows `=`" misreads
  `day = '…' IS FALSE` and `BETWEEN SYMMETRIC`.
- **The clock becomes a parameter.** The first idea was to have PostgreSQL evaluate `current_date` for
  routing and to send the text unchanged. That costs a round trip per write, and at midnight the shard
  evaluates another day than the router did and returns no rows. Other clock defaults of an inserted
  row get the same parameter, or `CHECK (updated_at >= created_at)` could fail.
- **Java applies no time zone rules.** Its zone database can differ from the server's. The price is a
  round trip for `current_date` in sessions that are not in UTC.
- **Pruning reports gaps.** A condition that can match keys outside the known partitions may concern a
  partition that another gateway has just created. Only those statements confirm the catalog version.

## Bugs found

| Found by | Bug |
|---|---|
| Unit test of unusual labels | In `SELECT x.as FROM t`, `FROM` was taken for a column label, and the query ran on shard 0 alone. |
| Generated differential test | To keep `RETURNING` in order, an INSERT was split into runs of consecutive rows. Two equal keys could land in different statements, so `ON CONFLICT DO UPDATE` succeeded where PostgreSQL raises 21000. Each shard now gets one statement, and the gateway restores the order. |
| Differential script | `id < 1e30` is valid on an integer key, but the cast for pruning overflowed and failed the query. A failed cast now disables pruning. |
| Generated DDL | A unique constraint on duplicate rows gave 40000 instead of 23505. |

One million mutated statements and one million random strings produced no exception other than
`SqlException` (`AnalyzerFuzzTest`, `-Dlockstep.iterations=1000000`). The fuzzer found none of the
four bugs: it has no oracle for the answer.
