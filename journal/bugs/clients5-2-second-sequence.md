# clients5-2: `CREATE SEQUENCE IF NOT EXISTS` duplicated a sharded sequence

- **Found by:** A model tester of the clients.
- **Symptom:** The statement created a second sequence of that name. `setval` then set the new one, and the table repeated loaded ids.
- **Cause:** Shard 0 looked for the name only in `public`, and a sharded table's sequence is in an internal namespace.
- **Fix:** `SequenceExecutor` looks it up first, and skips the statement or reports 42P07. If queued DDL may drop it, `IF NOT EXISTS` gets 0A000.
- **Test:** `QueryDifferentialTest.findsTheSequenceOfAShardedTableWhenCreatingOne`.
- **Cost:** One request to the metadata and one to shard 0 for each `CREATE SEQUENCE` in `public`.
