# A user's overload was planned as the built-in function

**Found by** a review of the journal. After `CREATE FUNCTION sum(int[])`, a cross-shard query summed that function's results.

**Cause.** The planner classified calls and comparisons by name.

**Fix.** PostgreSQL describes the calls before the shards evaluate a part of the query (`SimpleSelect`): a scalar name must be valid
in WHERE, and an aggregate must have the type of its `pg_catalog` form. Otherwise the rows are copied. A comparison with another
type does not prune if a user-defined operator exists for both types. Testing only for the overload's name was rejected: with
`citext` installed, every `max` would copy its rows.

A description cannot distinguish an overload with the built-in aggregate's result type, so `pg_proc` is searched for one too.

**Second fix.** A volatile overload counted as built in, so each shard evaluated it in an uncorrelated subquery of a write. Such a write now
searches `pg_proc` for the unqualified names in those subqueries, and gets 0A000, as for any other user-defined function there.
A harmless overload with the default volatility is refused too. The search does not see the uncommitted DDL of the write's own transaction
(`QueryDifferentialTest.evaluatesAVolatileOverloadOfItsOwnTransactionOnce` is expected to fail).
Test: `QueryDifferentialTest.evaluatesAVolatileOverloadOnce`. It costs such a write one catalog query.
That query first ran on shard 0, so a write on other shards waited while it was paused (gateway6-1, found by a model tester of the gateway). It now
runs on a shard of the write (`RouterTest.findsOverloadsOnAShardOfTheWrite`).

**Cost.** Up to two more Describe requests and one catalog query when a query is first planned.

**Test.** `known/built_in_name_overload.py`, also with `--adopted`; `sql/merge_changes_values.py` for `min(citext)`;
`QueryDifferentialTest.distinguishesAnOverloadWithTheTypeOfAnAggregate`.

**Closed later:** the search runs in a transaction that has shared DDL (`refusesAVolatileOverloadOfItsOwnTransactionInASubquery`). See [wrong answers by cause](../wrong-answers.md).
