# DDL on a type or function could commit after an in-place vote

- **Found by:** A review of the journal.
- **Symptom:** A shard voted yes while an open transaction had renamed a type or label that its swap names, or made a default's function
  volatile.
- **Cause:** The DDL preceded the `DependencyTable`, so no guard refused it, and it holds no lock on the object.
- **Fix:** The vote fails with 55P03, and is repeated, while the catalog row of a new dependency has the `xmax` of an open transaction.
- **Wrong guess:** That a default's function, if replaced after the vote, gives each shard another value. The value did not change.
- **Test:** `SwapRehearsalTest.inPlaceVoteWaitsForOpenDdlOnANewDependency`.
- **Cost:** One catalog query in each in-place vote.
