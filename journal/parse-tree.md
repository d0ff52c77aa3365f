# Routing from a parse tree

**Problem.** Token patterns guessed at labels, clause boundaries and names. `SELECT x.is distinct FROM t`
ran on shard 0 alone, `hour::interval hour` lost its last word, and `(… LIMIT 3) OFFSET 2` returned wrong
rows. Each earlier fix had added a pattern, and the next review found another.

## Options

| Option | Evidence | Result |
|---|---|---|
| libpg_query through FFM | Debian's build has the grammar of PostgreSQL 15, and is a native library to ship. | Not tried again. |
| ANTLR grammar of `pgcodekeeper-core` 13.1.0 | See below. | Rejects valid SQL. |
| Recursive descent over the existing lexer | Rejects none of the regression queries that PostgreSQL 18 parses. | Chosen. |

The plan was to use pgcodekeeper, which had passed six sample statements. After reading its grammar I wrote
30 statements aimed at the gaps, so they are no random sample. PostgreSQL 18 ran all; the grammar rejected
27, among them `FROM (SELECT 1)` without an alias, `E'it\'s'`, `GROUP BY DISTINCT`, `USING (k) AS j`, and
`'…'::pg_catalog.timestamp`, which the gateway itself generates. Repairing it would mean a fork.
One run on a loaded machine, thread CPU time: 423 ms for the first statement; 2.3 ms per generated query
over the first 1,000 and about 0.2 ms later; 145 ms and 7 MiB of retained heap for one expression nested
190 deep. That trial was a standalone program and was never integrated, so it has no commit.

The parser was checked once against the 28,123 queries in the regression scripts of PostgreSQL 18. Apart
from the statements that get 0A000, it rejected 326, and PostgreSQL's parser rejects each of those too.

## Decisions

- **Text is still edited by offset**, never printed from the tree.
- **An operator chain is one node**, so 100,000 ORs need no recursion. A node stores the kinds below it in
  a bit mask, so most questions about a large VALUES list need no traversal.
- **The XML and JSON functions share one lenient rule.** Routing needs their expressions, not their options.
- **A filter is pushed down only if each column is provably the table's.** Asking PostgreSQL whether the
  condition is valid on that table was wrong: the name of another table's column can be a valid whole row.
- **The clock is bound unless one shard runs a transaction's only statement,** or the statement names only
  unpartitioned tables. Binding those too would put `now()` before their own `DEFAULT now()`. The autocommit
  path plans the bound form only when the clock selects the partition or the route spans shards.

## Cost

Thread CPU time to analyze, plan and route one uncached statement with literals. Three alternating runs on
a loaded machine; the scanner is commit 60f6736.

| Statement | Scanner | Parse tree |
|---|--:|--:|
| First in a new JVM, ms | 94, 110, 66 | 185, 146, 159 |
| Single-row INSERT, µs | 12.9, 10.0, 14.8 | 11.5, 7.7, 8.6 |
| UPDATE by key, µs | 11.2, 8.1, 11.4 | 12.1, 6.5, 7.0 |
| SELECT by key, µs | 9.7, 10.3, 9.8 | 11.8, 6.0, 6.5 |
| INSERT of 20,001 rows on two shards, ms | 158, 113, 129 | 124, 77, 77 |
| The same, omitting a column with `DEFAULT now()`, ms | 136, 70, 97 | 180, 144, 189 |

The last case is parsed and routed a second time, with the bound clock.

## Differential fuzzer

On the commit before the parse tree, `syntax.sql` and `statement-values.sql` have 25 and 16 differences
from PostgreSQL, and 1,600 statements of `statements.grammar` have 111.

A run with seed 2 and 16 connections on 6 cores was meant to reach a million statements, and was stopped
after 11 minutes at 168,794. Of these, 164,466 had results to compare, 1,689 got 0A000, and the others
were errors whose SQLSTATEs were compared. There were 3 differences.

All three test a grouping set key that has a subquery, as in
`SELECT (NOT k IN (SELECT …)) IS NULL … GROUP BY ROLLUP (NOT k IN (SELECT …), …)`.
Plain PostgreSQL 15 answers such a query wrongly on a one-row table, and 18 answers it correctly, so I
attribute them to PostgreSQL. The grammar no longer generates that form.

## Not done

- The inputs `'now'` and `'today'` are read by each shard. Only PostgreSQL knows whether such a string is a
  time; describing the statement with a parameter in its place would tell.
- A user-defined operator, or an overload of a built-in name, is treated like the built-in one.
