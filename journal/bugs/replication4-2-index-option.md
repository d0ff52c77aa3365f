# replication4-2: an option of a partition's attached index aborted an adopted copy

- **Found by:** A model tester of replication.
- **Symptom:** After a direct `ALTER INDEX … SET (fillfactor = 70)` during a copy, the change aborted with 0A000.
- **Cause:** The copy follows a modified index by dropping and building it, and an index that is attached to a partitioned one cannot be dropped.
- **Fix:** `AttachedIndexOptions` alters the storage parameters of such an index in place. The final comparison of the schemas is unchanged.
- **Wrong guess:** That only function indexes were affected. The first test also omitted the drain, which is the step that follows direct DDL.
- **Test:** `DirectDdlTest.followsAnOptionOfAPartitionsFunctionIndex` and `followsTheOptionsOfAnAttachedIndex`.
- **Cost:** Two catalog queries after direct DDL. The copy's existing pages keep their fill factor, as in PostgreSQL.
