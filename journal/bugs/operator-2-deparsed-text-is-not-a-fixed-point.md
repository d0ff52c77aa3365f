# operator-2, change-4, operator-3, operator-12, operator-1: `varchar IN (…)` stopped copies, moves and restores

- **Found by:** Model testers of the operator's tools and of changes.
- **Symptom:** A table with `CHECK (varchar_column IN (…))`, such a partial index, or `BETWEEN … AND … AND …` could not
  be copied or moved. Its restore exited with 2, `verify` failed after `add-shards`, and a move from an added shard
  committed and then blocked its target.
- **Cause:** PostgreSQL does not parse two deparsed forms into their original tree: it moves the cast of
  `(ARRAY[…])::text[]` to the elements, and flattens `((a AND b) AND c)`. Clones, dumps and rebuilt indexes were made
  from such text, and then compared as text, by Lockstep and by ATTACH PARTITION.
- **Fix:** `DeparsedSql.preserveTree` adds casts that the parser discards, so that each clone has the original tree.
  `normalizeText` rewrites both forms in descriptions, so that shards that 0.2.0 added, servers restored from a dump and
  existing backups compare as equal.
- **Test:** `DeparsedDefinitionTest`, and the cases operator-1, -2, -3 and -12.
- **Rejected:** Comparing after a second round trip on the server. It lets the clone pass, but ATTACH PARTITION still
  refuses a moved partition's constraint, and builds a second partial index.
- **Cost:** None measured. Another form that is not a fixed point would still be refused by `CloneCheck`.
