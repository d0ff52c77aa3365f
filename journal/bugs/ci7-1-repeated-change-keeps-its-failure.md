# ci7-1, operator7-2, repair7-1: a repeated change stayed BLOCKED after its missing routine was restored

- **Found by:** A test: CI failed once on `accepted_copy_repeats_ids_of_other_shards.py --uninterrupted`. That run's output was lost, so this
  cause is inferred: it gives the same result, and its wait of 20 s fits the run's 75 s against the usual 50 to 60. A model tester of the operator's
  tools found the bug independently.
- **Symptom:** `accept-data-loss` exited with 1, and the shard did not serve a table whose lost change needed a routine that the copy lacked.
- **Cause:** An execution keeps its first permanent failure, because a running change must then abort. A committed one cannot. Since the fix of
  [operator5-4](operator5-repairs-and-restores.md), the command lets such a change fail before it copies the routine. Only the switchover to the
  preferred replica, 10 s after its rebuild, discarded that failure. If it came before the copy of the routine, or never, the failure stayed.
- **Failed attempt to reproduce it:** 36 runs on a loaded machine passed. The log of a passing run showed `42883` after the routine existed.
- **Fix:** The agent reopens a committed change that has failed before its work on any partition, or whose build has not seen the shard's
  present routines and enum values.
- **Failed attempt:** The first fix had only the first condition, and was not run against the tester's script. A second model tester showed
  that an old body, a missing helper or an enum value fails at a row (repair7-1). Matching the message of the first covered only that one.
- **Rejected:** Reopening after every failure. A row that violates the change would repeat a long build without end, and the status would
  mostly show that build instead of the cause. That case still needs the documented restart.
- **Test:** The same script with `--drained`, which prevents the switchover, for a copy, a change in place and an old body. With the first fix,
  42 runs of the other two options passed in a modified build whose switchover came after a random 1.5 to 8.5 s.
- **Cost:** A shard that is BLOCKED in this way reads a digest of its routines, or plans the change, once a second. A failed build runs once more.
