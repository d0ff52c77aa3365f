# adoption-7: the copy of an adopted table bypassed row security

- **Found by:** A model tester of adoption.
- **Symptom:** A direct client read all rows from the shadow schema during a copy.
- **Cause:** That schema received the grants of the table's schema, and row security is enabled only by the swap.
- **Fix:** The shadow schema of an adopted table grants USAGE to nobody. Members of `pg_read_all_data` have it
  implicitly, and can still read the copy.
- **Follow-up:** That broke grants by other grantors than the owner, which `PropertyPreservationTest` showed. Such a
  statement now gets USAGE within its own transaction.
- **Test:** The case adoption-7.
- **Cost:** None.
