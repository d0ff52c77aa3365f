# Three regressions of the fixes of migrations and restores (migration4-1 to migration4-3)

**Found by** a model tester of migrations.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| migration4-1 | After `ADD GENERATED` and `setval` in one transaction, a restored table generated ids from 1. | The `RESTART` option leaves the sequence uncalled, and `pg_sequences` shows no position for that. | A new sequence counts the skipped values as drawn. | `CatalogDifferentialTest.answersTheFurthestPositionOfASequence` |
| migration4-3 | On adopted servers without `USAGE` on `public`, a migration with `CREATE INDEX` got 42501 at COMMIT. | The check of index names called `to_regclass` as the client. | It reads `pg_class`. | `clients2/adopted_index_needs_public.py` |
| migration4-2 | With `citext` installed, a restored view called the user's overload of a built-in function. | The [path for extension operators](operator4-1-dumped-operators.md) also exposes functions. | `restore` and `add-shards` qualify each polymorphic built-in function or operator that has an overload in `public`. | `clients2/restore_binds_public_overload.py`, `operator/verify_fails_after_add_shards.py` |

A search path for each statement would not fix migration4-2, because one statement can need both. Defaults, constraints and indexes had
the bug without an extension too. The fix costs one query for each group of restored objects.
