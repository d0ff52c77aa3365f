# operator-9: a backup had a migration's DDL without its version row

- **Found by** a model tester of the operator's tools.
- **Cause:** the snapshot waited for decided cross-shard commits, but ignored writes that are prepared under the id of a DDL command.
- **Fix:** an attempt is repeated if such a transaction was prepared at the snapshot and its change has committed, or it belongs to a catalog request.
- **Test:** `operator/backup_splits_migration_transaction.py`.
- **Cost:** two queries per shard during the pause of commits.
