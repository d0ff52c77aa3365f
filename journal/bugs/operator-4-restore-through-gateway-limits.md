# A verified backup could not be restored (operator-4, -5, -6, -7)

- **Found by** a model tester of the operator's tools.
- **Symptom:** `backup` and `restore --dry-run` passed, and `restore` failed.
- **Cause:** the restore sent everything through a gateway, which limits and refuses more than a cluster can store.

| Id | The backup had | Fix |
|---|---|---|
| operator-4 | A row of over 32 MiB as text | Partitions are loaded directly on their primaries. |
| operator-5 | A partitioned table or an aggregate that a `DO` block created | Only the objects of all shards pass through a gateway; the others are restored on shard 0. |
| operator-6 | A trigger whose function's `EXECUTE` was revoked | Privileges are restored last. |
| operator-7 | Over 65,536 characters of comments or indexes on a table | Changes are also split by length. |

- **Tests:** `testing/reproducers/operator/restore_fails_on_{large_row,objects_from_do_block,revoked_trigger_function,long_definition}.py`.
- **Cost:** `restore` needs access to every primary's PostgreSQL port for the rows too. The format is unchanged.
