# The estimate omitted the index of a unique constraint

- **Found by** a trial of added moves: the plan of `ALTER TABLE … ADD UNIQUE (…)` with `--strategy in-place` permitted none.
- **Cause:** the estimate of an in-place change counted only `CREATE INDEX` statements. The dry run showed 0 bytes, the submission skipped
  the disk check, and the change counted as one that builds nothing, so no partition could move.
- **Fix:** `DdlStatement.countNewIndexes` includes unique constraints and primary keys.
- **Test:** `ChangePlanningTest.estimateIsCloseToTheWrittenSize`.
