# windows-3: replacing a function of USING during a copy lost deletes and updates

- **Found by:** A model tester of the windows of a change.
- **Symptom:** COMMITTED with deleted rows back and updated rows twice, or with a mix of old and new conversions.
- **Cause:** The replay and the mirror convert the old key again to find a row, and nothing fixed the function's
  definition. A STABLE function counted as reproducible.
- **Fix:** The plan records a hash of each user-defined function that the conversions call, directly or not. Every query
  that computes a row or a locator asserts these hashes. A locator may call only IMMUTABLE user-defined functions.
- **Test:** `ComputedValueTest.replacedFunctionFailsTheChange`, and the case windows-3.
- **Rejected:** A comparison at Prepare alone misses a function that is replaced and restored, or replaced after the
  vote.
- **Cost:** One `pg_get_functiondef` per function and statement, so per row between Prepare and the swap. A replacement
  in that window fails writes with 22P02 until the swap.
- **Remainder, found by a review:** Functions were found only by name, so those behind an operator or cast, or in a volatile
  default, gave mixed values. Each expression is now parsed as a view, whose dependencies name them; in a function's body,
  operators and casts are found by name. `ComputedValueTest.replacedFunctionThatNoConversionNamesFailsTheChange`.
- **Still open:** Those failed writes (`ComputedValueTest.writeSucceedsAfterAFunctionIsReplacedBetweenVoteAndSwap` is expected to fail). After
  the vote the change cannot abort, and the new body cannot find rows that the old one converted. A fix needs private copies of every function,
  operator and cast that a conversion reaches, also from string bodies; it was not attempted.
