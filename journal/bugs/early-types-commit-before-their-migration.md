# early-types: a type that both kinds of table use commits before its migration (open)

- **Found by:** A review of the fix of [clients3-2](clients3-1-clients3-2-clients3-7-reordered-ddl.md), which replaced a refusal.
- **Symptom:** Other sessions see the type before COMMIT. It remained if the change aborted, so a repeated migration got 42710.
- **Cause:** Shards can plan a change only with committed types, and the unpartitioned table needs the type before COMMIT.
- **Fix of the abort:** COMMIT discarded the action that drops the type before it submitted the change. It now keeps that action if the first group
  is a change that is known to have failed. An abort is reported before its cleanup, during which `DROP TYPE` would lock the table and fail, so the
  gateway first polls `pg_depend` on each shard. Catalog DDL is excluded: it can fail after the metadata has recorded it.
- **Cost:** The error of such a COMMIT follows the cleanup, or comes after 30 s and leaves the type.
- **Still open:** The type is visible early. It remains if the gateway dies, a shard is down, or other queued DDL has taken effect. Hiding it needs
  agents that plan inside the client's transaction, and the earlier refusal failed an ordinary migration every time.
- **Tests:** `SchemaStatementTest.dropsTheNewTypesOfAnAbortedMigration`; `hidesAnUncommittedTypeThatBothKindsOfTableUse`, expected to fail.
