# operator3-4: a table with a foreign key to a partitioned table could not be adopted

- **Found by:** A model tester of the operator's tools.
- **Symptom:** `adopt` reported a constraint that the partitions lack.
- **Cause:** PostgreSQL derives one constraint for each referenced partition, on the parent only.
- **Fix:** A description omits those.
- **Test:** The case operator3-4.
- **Cost:** None.
