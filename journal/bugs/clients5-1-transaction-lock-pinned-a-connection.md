# clients5-1: a transaction-level advisory lock reserved a connection

- **Found by:** A model tester of the clients. The fix of sql-3 had caused it.
- **Symptom:** If any routine took a session-level lock, each client that called a routine with a transaction-level one kept a connection
  of shard 0 until it disconnected. About 130 idle clients gave all others 53300.
- **Cause:** `pg_locks` does not show a lock's level, and `RoutineStateFollower` pinned the connection for any advisory lock.
- **Fix:** That pin is provisional. After the transaction, the gateway looks again, and unpins the connection if no lock remains.
- **Rejected:** Deciding by the routines' tokens would lose the locks of dynamic SQL. Closing the session would cost a login per transaction.
- **Limit:** A transaction that also has DDL on a sharded table keeps the pin, because the query could wait for its own prepared part.
- **Test:** `QueryDifferentialTest.reservesNoConnectionForATransactionLevelLock`.
- **Cost:** Two round trips after such a transaction, and the link request `UNPIN`. An agent of 0.2.0 closes the link instead, which also releases the connection.
