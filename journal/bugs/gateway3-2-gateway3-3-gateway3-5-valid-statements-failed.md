# Three fixes of SQL values failed valid statements

**Found by** a model tester of the fixes of sql-7, sql-10 and sql-14, which had caused them.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| gateway3-2 | An outer join got 23502 for a NOT NULL domain, and a query 23514 for a stored value | The cast to the domain ran above the join, and for every column of that domain | `OFFSET 0`; in a query without subqueries, only a function's arguments are cast |
| gateway3-3 | `INSERT INTO partition (SELECT …)` got 42804 | A parenthesized query became a subquery, whose constants are text | The defaults join its own select list |
| gateway3-5 | `'01:30:00'` got 0A000 for an interval with fields | Only constants with named units were accepted | Only those that the fields reinterpret are refused |

**Remainder.** A stored value that no longer satisfies its domain gives 23514 in a merge that may pass it to a function.
PostgreSQL checks a domain in every cast and input. `QueryDifferentialTest.mergesAValueThatViolatesItsDomain` is expected to fail.

**Cost.** None.

**Tests.** `sql/merge_changes_values.py`, `sql/small_key_differences.py`, `sql/insert_select_stores_other_values.py`.
