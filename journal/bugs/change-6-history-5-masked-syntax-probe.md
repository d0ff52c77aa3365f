# Query strings get 42601 while a column is hidden

**Found by** a model tester of change and of history.

**Symptom.** During ADD COLUMN with an index, a query string with DDL or COMMIT before its last statement got 42601. A column
definition list, `_events`, `ROW((e.*))` and `xmlforest(e)` exposed the hidden column or failed.

**Cause.** The mask parsed the gateway's syntax probe, `SELECT;` and the script, as one query. It did not know the other forms.

**Fix.** The probe is not masked, because PostgreSQL executes none of it. `QueryMasker` rewrites the four forms.

**Test.** `change/hidden_column_breaks_statements.py`. With `--open-cases` it shows what remains: `INSERT … SELECT *` with fewer
values than columns gets 42601, and a query of `pg_type` alone lists the types of internal schemas.

**Cost.** None.
