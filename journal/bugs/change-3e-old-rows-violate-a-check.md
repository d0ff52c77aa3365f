# change-3e: a copy fails on old rows that violate a time-dependent CHECK (open)

- **Found by:** A model tester of changes.
- **Symptom:** A copy or move aborts with 23514 under `CHECK (due > now())`, where PostgreSQL's rewrite does not check again.
- **Cause:** The shadow has the constraint, and PostgreSQL checks it at each insert.
- **Not fixed:** Only a scan or a superuser's update of `pg_constraint` marks a constraint as validated, and an agent is no superuser.
  Adding it as NOT VALID at the swap would alter the schema.
- **Way around:** Drop the constraint and add it as NOT VALID, in the same change.
- **Test:** The case change-3e, which is expected to fail.
