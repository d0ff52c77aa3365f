# A row that changed its partition failed the backfill

- **Found by** `CopyModelTest`, seed 1, once in CI: Prepare ended with "tuple to be locked was already moved to another partition".
- **Cause:** `MirrorBackfill` locks its rows with `FOR SHARE SKIP LOCKED`. PostgreSQL raises `40001` if one of them has moved to another
  partition since the statement's snapshot. No write was lost, and the coordinator repeated the step; but each such update cost a whole attempt.
- **Fix:** the batch is skipped like one that lost a lock, and its entries remain for the next pass.
- **Test:** `ReplayBoundsTest.backfillOutlastsARowThatMovesToAnotherPartition` fixes the snapshot before the update. It fails without the fix.
