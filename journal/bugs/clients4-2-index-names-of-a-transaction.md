# clients4-2: index DDL ignored the names that its transaction had freed or taken

- **Found by:** A model tester of the clients.
- **Symptom:** `CREATE UNIQUE INDEX IF NOT EXISTS` on a sharded table was skipped after its transaction had freed the name. Two indexes
  got one name. `IF EXISTS` skipped a new index of an unpartitioned table (since the fix of clients3-8), and the key of a queued table.
  `ALTER TABLE IF EXISTS` on a sharded table's index or sequence succeeded without an effect.
- **Cause:** Queued DDL and the gateway read the committed names. Shard 0 received every name that was not a table's, and skipped it.
- **Fix:** `QueuedNames` reads shard 0's names in the client's transaction. COMMIT gets `0A000` if the transaction has freed or taken a
  queued index's name there. The constraints of a queued `CREATE TABLE` count. `ALTER TABLE` on such an index or sequence gets `0A000`.
- **Test:** `SchemaStatementTest.resolvesTheNamesThatItsTransactionDefines` and `refusesAStatementThatWouldMissShardedDdl`.
- **Cost:** The refusals, and two catalog queries for each named index of a transaction that also writes on shard 0.
