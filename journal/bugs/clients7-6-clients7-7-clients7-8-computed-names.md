# clients7-6, -7, -8: more forms of computed relation names

A model tester of the clients found these. The tests are in `CatalogDifferentialTest`.

- **-8:** MikroORM's schema diff got `42P01`, because `ComputedNames` translated `oid = (a || b)::regclass` but not
  `oid = (SELECT (a || b)::regclass::oid)`. It now accepts both (`resolvesAComputedNameInAComparedSubquery`).
- **-7:** `obj_description(to_regclass(x))` with `GROUP BY to_regclass(x)` got `42803`, a regression of the fix of
  [gateway6-2](clients4-5-computed-regclass.md): the two calls received different parameters. They now share one in a query with `GROUP BY`
  (`groupsByARelationWhoseCommentItReads`). In such a query, both calls refuse another shard's partition.
- **-6, open:** `has_table_privilege` and `pg_get_serial_sequence` of a computed name with `public.` get `42P01` for a sharded table, which is in
  an internal namespace. Not attempted: the translation yields an OID, but `pg_get_serial_sequence` takes only text, and the privilege functions
  reach other shards only for an OID column. Pass a constant, or `pg_class.oid` to a privilege function.
  `resolvesAComputedNameInAFunctionArgument` is expected to fail.
