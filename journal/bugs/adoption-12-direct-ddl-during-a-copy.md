# adoption-12: direct DDL during a copy did not have its documented result

- **Found by:** A model tester of adoption; `SET SCHEMA` by a review of the journal.
- **Symptom:** A renamed key column failed every write until the vote. A row that only a dropped CHECK rejected, or `SET SCHEMA` of a
  partition, aborted the change. A sequence that was renamed after the vote blocked the swap.
- **Cause:** Definitions were compared only at the vote, and builds and swap statements kept the names that they had read.
- **Fix:** Each round compares the parent's columns, so the change aborts within about a second, and reloads the builds of partitions
  in another schema. After a 23514, `RemovedChecks` drops the constraints that a new clone lacks, and marks the table as modified so
  that the vote reconciles it. A swap statement that finds no sequence starts a second copy.
- **Remainder:** After a 23505, `RemovedChecks` now drops obsolete unique indexes too
  (`DirectDdlTest.copyAcceptsARowThatOnlyADroppedUniqueIndexRejects`).
- **Still open:** A partition that is detached for its bulk copy has stored its index statements as text, and still builds a dropped unique
  index. A duplicate that the bulk copy reads aborts the change, without effect. Rewriting those checkpoints was not attempted.
  `DirectDdlTest.partitionBuildOmitsAUniqueIndexThatWasDroppedAfterItsStart` is expected to fail. A renamed key column aborts the
  change like any other direct DDL on a column, because the published schema would name the old one.
- **Test:** `DirectDdlTest.renamedKeyColumnFailsTheCopyBeforeItsVote` and `copyAcceptsARowThatOnlyADroppedCheckRejects`,
  `IrregularPartitionTest.copyFollowsAPartitionToAnotherSchema`, `SwapRehearsalTest.swapFollowsASequenceThatIsRenamedAfterTheVote`, and
  the case adoption-12.
- **Cost:** Three catalog queries in each round of an adopted table's copy.
