# All rows of VALUES (unnest(…)) got one generated key

**Found by** a model tester of SQL. With ON CONFLICT DO NOTHING, two of three rows were dropped.

**Cause.** The gateway evaluates a computed key once per VALUES row, and refused a set-returning function only in the key itself.

**Fix.** With a computed key, a built-in set-returning function is refused anywhere in the row, except in a subquery. For a
user-defined name, each execution asks shard 0 whether a routine of that name returns a set.

**Cost.** A refusal, whose hint names `INSERT … SELECT`, and one round trip for a single row with a computed key and such a call.

**Test.** `sql/values_with_set_function.py`.
