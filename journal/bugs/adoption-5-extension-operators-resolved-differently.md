# adoption-5: operators of extension types resolved to others after a copy

- **Found by:** A model tester of adoption.
- **Symptom:** With `citext`, a conversion stored wrong values, a view lost its rows and a policy showed hidden ones. A
  trigger on `hstore` blocked the swap.
- **Cause:** The deparsed text of CASE x WHEN, NULLIF, IS DISTINCT FROM and JOIN USING cannot qualify its operator, and
  it was parsed under the path `pg_catalog`.
- **Fix:** The swap defines a dependent object with the schemas of its `=` operators on the path, and checks that it
  calls the same functions and operators as before. A conversion, constraint or index with such a form is refused,
  because the mirror must not run with a schema in which clients can overload names.
- **Test:** The case adoption-5.
- **Cost:** Those conversions must be written with `=`.
