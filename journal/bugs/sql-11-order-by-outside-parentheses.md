# ORDER BY outside a subquery's parentheses bound to the outer query

**Found by** a model tester of SQL. `((SELECT id FROM events) ORDER BY created LIMIT 1)` returned an arbitrary row.

**Cause.** The gateway copied only the columns that are named inside the parentheses, so `created` resolved to the outer table.

**Fix.** The scope of a source includes the clauses after its parentheses (`ColumnReferences.findScope`).

**Cost.** None.

**Test.** `sql/parenthesized_order_by.py`.
