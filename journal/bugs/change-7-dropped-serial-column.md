# change-7: dropping a serial column whose sequence was another default never finished its cleanup

- **Found by:** A model tester of changes.
- **Symptom:** COMMITTED instead of 2BP01, and the retired table stayed on every shard.
- **Cause:** The shadow's defaults use the live sequence, so PostgreSQL did not see the dependency. Only DROP SEQUENCE
  was checked.
- **Fix:** `ShadowDdl` checks every sequence that a statement removes, and drops the dependent defaults under CASCADE.
- **Test:** `SwapSafetyTest.serialColumnWhoseSequenceIsAnotherDefaultIsDroppedOnlyWithCascade`, and the case change-7.
- **Cost:** One catalog query for each dropped relation name.
