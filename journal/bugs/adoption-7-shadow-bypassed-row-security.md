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
- **Remainder, found by a review:** Row security that was enabled during a copy reached the shadow only at the vote, hours later.
  `RowSecurity` now enables it on the shadow and the logs every 500 ms, also while they mirror, and the swap disables it where the live
  table no longer has it. `SwapSafetyTest.copyAndLogFollowRowSecurityThatIsEnabledLater`.
- **Still open:** The copy stays readable until that poll, and for longer while the agent is down or another session has locked it. Only
  an event trigger, which needs a superuser, could act in the client's transaction. The rejected option closes the gap, but `pg_dump` sets
  `row_security = off`, which fails under any policy. `SwapSafetyTest.copyIsHiddenAsSoonAsRowSecurityIsEnabled` is expected to fail.
- **Attempt:** On plain PostgreSQL 15, a table with permanent row security and the policy "the live table has none" hid its rows at the right instant.
  But `pg_dump` by a member of `pg_read_all_data` failed while the policy allowed every row. So the flag itself must change in the client's
  transaction, or the dump must skip the table. A role like the agent's could neither create an event trigger nor add the table to `plpgsql`, as a
  member that dumps skip. Failing those backups during every copy was judged worse than the gap.
- **Cost:** One catalog query for each log, and two per second during a copy. Writers can wait 40 ms for each attempt to lock a log.

**Closed later:** the copy has [row security from its creation](../shadow-row-security.md). See [wrong answers by cause](../wrong-answers.md).
