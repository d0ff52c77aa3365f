# early-types: a type that both kinds of table use commits before its migration (open)

- **Found by:** A review of the fix of [clients3-2](clients3-1-clients3-2-clients3-7-reordered-ddl.md), which replaced a refusal.
- **Symptom:** Other sessions see the type before COMMIT. It remains if the change aborts or the gateway dies, so a repeated migration gets 42710.
- **Cause:** Shards can plan a change only with committed types, and the unpartitioned table needs the type before COMMIT.
- **Kept, because** the refusal failed an ordinary migration every time. No other fix was attempted.
- **Test:** `SchemaStatementTest.hidesAnUncommittedTypeThatBothKindsOfTableUse`, expected to fail.
