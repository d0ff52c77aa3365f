# sql7-1, -4: more merges that miss the DDL of their transaction

- **Found by:** A model tester of the fix of [clients7-1](clients7-1-clients7-3-merges-in-the-transaction-of-the-client.md).
- **Symptoms:** A merge through temporary tables called the old body of a replaced overload such as `round(float8, int)`, or of `f` in `(x).f`,
  and `INSERT … SELECT` stored the result (-1). It gets `42704` or `42883` for a type, domain or extension that its transaction has created (-4).
- **Cause:** Only an unknown function or type name kept the merge in the client's session, and a creation does not count as a modification.
- **Fix of -1:** A query also stays there if it contains the name of a routine that its transaction has defined
  (`mergesWithAReplacedOverloadOrFieldNotation` in `QueryDifferentialTest`).
- **Stored damage:** It cannot be recognized; the changelog says what to check.
- **Cost:** Such a query gets `0A000` above 65,535 values or 4 MiB, even if the name is that of a column.
- **Open, -1:** An overload or `(x).f` that only calls the replaced routine. Covering it would limit every merge after any `CREATE FUNCTION`.
  `mergesWithAReplacedRoutineBehindFieldNotation` is expected to fail.
- **Open, -4, not attempted:** Counting creations would refuse large merges that work now, and the error has no effect. Commit the DDL first.
  `mergesWithADomainThatItsTransactionHasCreated` is expected to fail.

**Closed later:** after any shared DDL, a merge that names a user-defined object stays in the session. Both tests pass. See [wrong answers by cause](../wrong-answers.md).
