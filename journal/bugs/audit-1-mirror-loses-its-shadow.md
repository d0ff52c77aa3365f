# audit-1: a valid UPDATE got 42P01 from the mirror of an aborted copy

- **Found by:** A model tester of the promises, once in 51,000 operations.
- **Symptom:** `relation "lockstep_t1_v4.events_5" does not exist`.
- **Cause:** The abort replaces the mirror function without a lock. A statement that had already locked the live table
  kept its cached mirror, and the cleanup dropped the shadow before that trigger fired.
- **Fix:** The cleanup drops a mirrored shadow only after the writers that were open at its first attempt have ended.
- **Rejected:** Dropping the triggers first. Any long reader would then keep the copy's disk space in use.
- **Test:** `SwapSafetyTest.statementThatStartedBeforeAnAbortStillFindsTheShadow`.
- **Cost:** Such a writer delays the release of the copy's disk space.
