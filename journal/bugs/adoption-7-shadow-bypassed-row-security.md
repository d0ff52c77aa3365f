# adoption-7: the copy of an adopted table bypassed row security

- **Found by:** A model tester of adoption.
- **Symptom:** A direct client read all rows from the shadow schema during a copy.
- **Cause:** That schema received the grants of the table's schema, and row security is enabled only by the swap.
- **Fix:** The shadow schema of an adopted table grants USAGE to nobody. Members of `pg_read_all_data` have it
  implicitly, so each shadow table and log also has row security, without a policy, if its live table has it.
- **Rejected:** Row security on every shadow table. `pg_dump` by such a member would fail during each copy.
- **Follow-up:** That broke grants by other grantors than the owner, which `PropertyPreservationTest` showed. Such a
  statement now gets USAGE within its own transaction.
- **Test:** `SwapSafetyTest.copyAndLogHaveTheRowSecurityOfTheirPartition`, and the case adoption-7.
- **Cost:** One catalog query for each log. Like a grant, row security that is enabled during a copy reaches the shadow at the vote.
