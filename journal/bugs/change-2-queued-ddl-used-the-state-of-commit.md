# change-2, clients-2: queued DDL ran with the state of COMMIT

- **Found by:** Model testers of changes and of clients.
- **Symptom:** `SET TIME ZONE …; ALTER … TYPE timestamptz; RESET TIME ZONE` converted every row as UTC. A function that
  the transaction had replaced converted rows with its old body, and `DROP INDEX IF EXISTS` missed an index that it had
  renamed.
- **Cause:** The gateway queued only the statement, and read the settings when it applied the queue. It committed
  earlier DDL on a routine first only if the table's DDL named that routine.
- **Fix:** Each queued statement keeps its settings, and a group runs under them. In a change, `DdlSettings` takes those
  of the statements that compute values, and refuses two different ones. A replaced function is committed first whenever
  the DDL calls any user-defined function. Queued index names are tracked.
- **Test:** The cases change-2 and clients-2.
- **Rejected:** Refusing every group with different settings, which would refuse a `CREATE INDEX` after the `RESET`.
  Splitting the change, which would lose its atomicity.
- **Cost:** Two conversions under different settings need two transactions.
