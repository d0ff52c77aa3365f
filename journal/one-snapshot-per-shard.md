# One snapshot on each shard

## The problem

The [barrier](snapshot-barrier.md) defers only cross-shard commits. A query ran one statement per table reference and a
final query, each with its own READ COMMITTED snapshot, so a transaction on one shard could commit between them. Beside
one-shard transfers, 15 to 67% of the sums of a self-join, of two subqueries or with a `STABLE` function were wrong.

The barrier also lasts at most 400 ms, and PostgreSQL takes a portal's snapshot after planning. A query that planned for
longer, or whose final query waited for slow fragments in a transaction that had written, was repeated until 40001.

## Options

Only the chosen ones were built.

| Option | Verdict |
|---|---|
| Defer one-shard commits too | Every write would pay |
| Compare the snapshots and repeat | On the busiest shard they always differ |
| Always read in REPEATABLE READ, or import a snapshot | Impossible in a READ COMMITTED transaction that has written |
| One statement per shard | Chosen. Several fragments are a `UNION ALL` of tagged binary records, which needs no transaction and no portal. |

A final query that can read unpartitioned tables contains the merge shard's fragments as materialized subqueries. That
shard's scan therefore follows the others instead of overlapping them. Whether a routine can read tables is its
`provolatile`, which costs one round trip in a cross-shard query that names an unknown function.

## After a lost barrier

| Option | Verdict |
|---|---|
| A longer barrier | Writers would wait as long as a reader plans |
| Defer only commits on the tables read | Leaves the case of one table |
| `force_generic_plan` | Moves a slow constant from planning into every row |
| Scratch transactions in REPEATABLE READ | Chosen where the client has not written and the query has no side effect |
| Bind the final query first, and pass its rows later | Chosen for the client's session |

A bound portal accepts no parameters and sees no later rows, but it reads settings when it runs. The rows therefore travel
as JSON in a transaction-local setting. They are printed under `extra_float_digits = 3` and ISO dates, because the client's
settings can lose information.

A statement that must run in the client's session, and plans slowly for each set of parameters, can still get 40001.
