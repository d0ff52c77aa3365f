# known-1: direct DDL between the vote and the swap lost rows

- **Found by:** A model tester of the known issues.
- **Symptom:** After a disabled capture trigger, or DDL on the shadow, the change committed with missing or altered
  rows.
- **Cause:** Only Prepare compared the shadow's signatures, and on Lockstep's own servers also the capture's.
- **Fix:** The swap compares both while it excludes DDL on the two tables. On a difference the shard copies the table
  again, as an adopted server already did for other DDL. The table `recopy` in the work namespace records that.
- **Test:** `SwapSafetyTest.copyThatIsDamagedAfterTheVoteIsBuiltAgain`, and the case known-1.
- **Cost:** That shard does not serve the table during the second copy.
