# A user's overload was planned as the built-in function

**Found by** a review of the journal. After `CREATE FUNCTION sum(int[])`, a cross-shard query summed that function's results.

**Cause.** The planner classified calls and comparisons by name.

**Fix.** PostgreSQL describes the calls before the shards evaluate a part of the query (`SimpleSelect`): a scalar name must be valid
in WHERE, and an aggregate must have the type of its `pg_catalog` form. Otherwise the rows are copied. A comparison with another
type does not prune if a user-defined operator exists for both types. Testing only for the overload's name was rejected: with
`citext` installed, every `max` would copy its rows.

**Remainder.** A volatile overload, and an aggregate overload with the built-in one's result type, still count as built in.

**Cost.** Up to two more Describe requests when a query is first planned.

**Test.** `known/built_in_name_overload.py`, also with `--adopted`; `sql/merge_changes_values.py` for `min(citext)`.
