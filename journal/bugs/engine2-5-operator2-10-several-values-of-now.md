# engine2-5, operator2-10: one change stored several values of now()

- **Found by:** Model testers of the engine and of the operator's tools.
- **Symptom:** A VOLATILE function that reads `now()`, in `USING` or a default, gave each partition another time. So did a
  default such as `now() + random() * …`. `adopt --converge-to` gave each group of servers another time.
- **Cause:** Only STABLE functions in `USING` were searched for the time, and a volatile default kept its `now()`. Each group of
  a convergence was planned in its own transaction.
- **Fix:** Every expression that is evaluated for each row gets the plan's time, and is refused if it calls a function that is not
  IMMUTABLE and reads the time. The groups of a convergence share that time, and the default of each column.
- **Test:** `ComputedValueTest.irreproducibleConversionIsRefused` and `volatileDefaultHasOneTransactionTime`; both cases.
- **Rejected:** Giving a function the plan's time. A session cannot set its transaction's start.
- **Cost:** A generator of ids that reads `now()` instead of `clock_timestamp()` is refused as the default of a new column.
- **Second fix:** A column that only a later group added had another time than the shared one in the same row. Later groups now plan with the
  first group's time. A user's STABLE function that reads `now()` still sees the time of the first plan that adds its column.
  `ChangePlanningTest.groupsOfAConvergenceShareTheTimeOfAStableFunction` is expected to fail.
