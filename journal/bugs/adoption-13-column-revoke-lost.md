# adoption-13: a column REVOKE that was open during the swap was lost

- **Found by:** A model tester of adoption.
- **Symptom:** Both committed, and the role still read the column.
- **Cause:** GRANT and REVOKE on a column take no table lock.
- **Fix:** Under its lock the swap updates the `pg_attribute` rows of the parent and of every partition. That waits for
  an open GRANT or REVOKE and makes a later one fail. The first version omitted the partitions' columns without privileges, and so
  lost an open first GRANT on one.
- **Failed attempt:** SET STATISTICS as that update. PostgreSQL 18 refuses it for a virtual column, which blocked the
  committed swap; a model tester found that.
- **Test:** `SwapSafetyTest.openChangeOfAColumnPrivilegeIsNotLostByTheSwap`, and the case adoption-13.
- **Cost:** Three catalog queries and one ALTER TABLE for each partition in the swap of an adopted table, which such a transaction now
  blocks.
