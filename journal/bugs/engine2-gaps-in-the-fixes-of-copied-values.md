# engine2-1 to engine2-4, engine2-6: regressions and gaps of the fixes for copied values

- **Found by:** A model tester of those fixes, before any release.
- **Symptom:** (1) `USING ARRAY[varchar_column]`, and copies or `add-shards` with such an array in a definition, got
  "cannot cast type anyarray". (2) A writer with `quote_all_identifiers` got "function was replaced". (3) An adopted
  view with a row comparison on `citext` changed its rows. (4) A migration converted rows with another body of a
  function that it dropped and created, replaced afterwards, or called through a domain. (6) A domain's default did not
  see custom settings.
- **Cause:** (1) PostgreSQL discards a cast to `anyarray` only if the array has no type modifier. (2)
  `pg_get_functiondef` depends on that setting. (3) Only `=` was treated as an operator that can lose its schema. (4, 6)
  Calls were recognized only as `name(` in the statement.
- **Fix:** (1) An assignment uses COALESCE, and `preserveTree` adds the cast only if an element is a constant without a
  modifier. (2) The mirror fixes the setting. (3) All ordering operators extend the path; in a conversion, constraint or
  index they are refused. (4) DROP counts as a replacement, a domain's default as a call, and a replacement after a
  possible caller is refused. (6) Every ADD records custom settings.
- **Test:** `DeparsedDefinitionTest.arraysWithATypeModifierCanBeCopied`,
  `ComputedValueTest.replacedFunctionFailsTheChange`, and the cases
  engine2-1 to -4 and -6.
- **Cost:** A copy turns `(ARRAY[a, b])::text[]` without constants into the equivalent `ARRAY[a::text, b::text]`.
