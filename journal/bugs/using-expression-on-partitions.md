# `USING v::int IS NULL` failed with "unrecognized node type"

PostgreSQL 15.18 fails the same way on any table with a partition. It analyzes the expression again for each partition, and the first analysis has
replaced the raw operands of `IS NULL`, `IS TRUE` and their variants, and of named arguments. `BETWEEN`, `IN`, `CASE` and `IS DISTINCT FROM` work.

A change runs the statement only on empty tables, and converts the rows with its own query. `EmptyTableDdl` checks such an expression with
`ALTER TABLE ONLY`, which keeps PostgreSQL's errors, and then alters the table with `USING NULL`. `DdlEquivalenceTest` has the tests.
