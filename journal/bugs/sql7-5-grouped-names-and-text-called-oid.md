# sql7-5: a grouped computed name, and a text column called `oid`

- **Found by:** A model tester of the fixes of [clients7-8](clients7-6-clients7-7-clients7-8-computed-names.md) and
  [gaps7-1](gaps7-1-setval-of-an-oid.md), which caused these regressions.
- **Symptoms:** `oid = (SELECT (a || b)::regclass … GROUP BY (a || b)::regclass)` got `42803`. `setval(oid, …)` got `42P01` if the column was text
  that named a sharded sequence with `public.`.
- **Causes:** Only the first of the two equal expressions was translated. The column was cast to `regclass` whatever its value.
- **Fix:** A subquery with `GROUP BY` is not translated, so there a sharded table's name with `public.` gets `42P01`, as before clients7-8.
  The column is cast only if its value is a number.
- **Tests:** `CatalogDifferentialTest.groupsByAComputedNameInAComparedSubquery` and `QueryDifferentialTest.setsASequenceByATextColumnCalledOid`.
- **Cost:** None.
