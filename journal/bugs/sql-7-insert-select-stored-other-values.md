# INSERT … SELECT stored other values than PostgreSQL

**Found by** a model tester of SQL. `tableoid::regclass` stored another relation's name, a user's assignment cast was skipped, and a
composite lost digits under `extra_float_digits = 0`.

**Cause.** Every built-in type travelled in binary, a `regclass` as one shard's OID. Text and user-defined types travelled as untyped
text, which the target's input function reads. A `VALUES` list in parentheses was run as a query.

**Fix.** `ColumnTransfer` selects the form of each column. Object identifiers travel as names. A user-defined type is cast by its
name, and is binary if the session's settings make its text lossy. Only a constant is untyped. The parser ignores the parentheses.

**Cost.** One catalog query for each user-defined column of the source. Two refusals: an object identifier for a column that is no
string, and a constant without units for a column such as `interval hour`. Rows that were stored wrongly cannot be recognized.

**Test.** `sql/insert_select_stores_other_values.py`.
