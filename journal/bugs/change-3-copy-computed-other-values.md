# change-3, moves-2: a copy or move stored other values than PostgreSQL

- **Found by:** Model testers of changes and of moves.
- **Symptom:** Stored generated columns were recomputed with a replaced function or other settings. A field of `ROW(…)`
  was truncated, `ARRAY[…]` was rounded differently, `current_user` was the agent, and `now()` in a STABLE function
  differed between partitions.
- **Cause:** PostgreSQL computes a generated column at each insert into the copy. The explicit cast that stands for an
  assignment is applied to the parts of a constructor. Only `now()` in the statement itself was fixed at planning.
- **Fix:** Each converted row asserts that its unaltered generated columns equal their expressions; otherwise the change
  fails and names the row. Fields are assigned one by one, and an array is cast as a whole. Role keywords become
  `operator` on Lockstep's own servers. A STABLE function that reads the time is refused in USING. For settings, see
  clients-9. Still open: a copy fails with 23514 if old rows violate an existing CHECK, such as `due > now()`.
- **Test:** `ComputedValueTest`, and the cases change-3 and moves-2.
- **Rejected:** Preserving a differing value: PostgreSQL can neither insert into a generated column nor turn a plain
  column into one. Adding the column to the checksum, which misses rows that are written after the verification.
- **Cost:** A copy evaluates each unaltered generated column twice (not measured).
