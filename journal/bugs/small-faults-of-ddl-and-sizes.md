# Four small faults

Found by model testers. The tests are in `SchemaStatementTest` and `ChangePlanningTest`.

| Symptom | Cause | Fix |
|---|---|---|
| A NUL byte in `alter -f` gave "deadline exceeded" | The error looked like a lost connection, and was retried | `ChangeRequest` refuses it with `22021` |
| `--dry-run` counted 2.5 million rows for 1.7 after a rewrite | PostgreSQL adds inserts that are reported after an `ANALYZE` to its result | The lower of that count and the planner's estimate |
| `pg_database_size` described shard 0 | It was not a catalog query | The other shards' sizes are added |
| `ALTER SEQUENCE … OWNED BY` got `0A000` | Not implemented | A change redirects both names; in a copy the placeholder sequence carries the new owner to the swap |
