# sql-8: a one-row INSERT evaluated its key without a repeated parameter's type

**Found by** a model tester of SQL.

**Symptom.** `VALUES ($1::timestamptz, $1::date, 1)` with an untyped parameter got 23514, or stored another day than PostgreSQL.

**Cause.** PostgreSQL gives a parameter the type of its first use. The router asked for the types only if there were several rows.

**Fix.** It also asks when the key has a repeated parameter.

**Failed first.** Asking only for a computed key: `$1::date` counts as a constant.

**Test.** `sql/repeated_parameter_key.py`.

**Cost.** One cached Describe on shard 0 for such a statement.
