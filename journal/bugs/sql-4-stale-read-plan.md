# sql-4: a cached plan read a new function's values as the old type

**Found by** a model tester of SQL.

**Symptom.** After a function was dropped and created with another return type, cross-shard statements read float8 bits as bigint for ten
minutes, and `INSERT … SELECT` stored them.

**Cause.** Plans were cached by text and table versions. DDL on routines and types changes no version.

**Fix.** A query that names a function, operator or type which is not built in is planned for each execution.

**Rejected.** Comparing each shard's row description with the plan: it would miss a change of the kind of a call, such as to an aggregate.

**Test.** `sql/stale_read_plan.py`.

**Cost.** Such a query needs its planning round trips on one shard each time. Not measured.
