# gaps7-2: Sequelize's `findOrCreate` gets 0A000 (open)

- **Found by:** A model tester of the clients.
- **Symptom:** If the row is absent, `findOrCreate` inserts it through a function in `pg_temp`. For a sharded table its `CREATE FUNCTION` fails, and for
  an unpartitioned one the `COMMIT`. Nothing is written.
- **Cause:** No routine can use a sharded table. Any other routine is created with two-phase commit, and PostgreSQL cannot prepare a transaction
  that has used a temporary object.
- **Not attempted:** Keeping such a function on shard 0 would repair only unpartitioned tables, and would exempt it from the checks of overloads.
- **Way around:** `findCreateFind`, which sends a plain `INSERT`.
- **Test:** `SchemaStatementTest.insertsThroughATemporaryFunction` is expected to fail.
