# Query strings get 42601 while a column is hidden

**Found by** a model tester of change and of history.

**Symptom.** During ADD COLUMN with an index, a query string with DDL or COMMIT before its last statement got 42601. A column
definition list, `_events`, `ROW((e.*))` and `xmlforest(e)` exposed the hidden column or failed.

**Cause.** The mask parsed the gateway's syntax probe, `SELECT;` and the script, as one query. It did not know the other forms.

**Fix.** The probe is not masked, because PostgreSQL executes none of it. `QueryMasker` rewrites the four forms.

**Test.** `change/hidden_column_breaks_statements.py`. 

**Second fix.** `INSERT … SELECT *` with fewer values than columns got 42601, because the mask lists every visible column. The gateway
now describes the query first, and lists as many. `TypeTable` hides the types of internal schemas in a query of `pg_type` alone.
Such an INSERT into a named partition still gets 42601, and `pg_type` with GROUP BY or a system column still has those types.
`SchemaDifferentialTest.insertsAShortWildcardIntoAPartitionWhileAColumnIsHidden` is expected to fail.

**Cost.** One more Describe for `INSERT … SELECT *` without a column list.
