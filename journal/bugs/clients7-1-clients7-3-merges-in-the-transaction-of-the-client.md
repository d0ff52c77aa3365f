# clients7-1, -3: a merge that needs the client's transaction used temporary tables

- **Found by:** A model tester of the clients.
- **Symptoms:** After `CREATE OR REPLACE` of an `IMMUTABLE` function, a cross-shard query of that transaction called the old body, and
  `INSERT … SELECT` stored its result (-1). After a write, a join with an unpartitioned table got `0A000` for one row with an enum (-3).
- **Cause:** Over 5,000 values, and any value of a user-defined type, went to temporary tables. Those are in another session, which does
  not see the transaction's DDL, and which was refused where the query needs the transaction's rows.
- **Fix:** A query that may call a user's routine or cast stays in the client's session once its transaction has defined a routine, or has
  altered or dropped a shared object. A merge in that session passes user-defined types as parameters too. This also repairs the sort by a
  type that was created again, a remainder of clients3-2.
- **Stored damage:** It cannot be recognized; the changelog says what to check.
- **Tests:** `mergesWithTheRoutineThatItsTransactionHasReplaced`, `joinsUserDefinedTypesInTheTransactionOfTheClient` and
  `sortsByATypeOfItsTransaction` in `QueryDifferentialTest`.
- **Cost:** Such a query gets `0A000` above 65,535 values or 4 MiB, even if it does not reach the modified routine.
- **Limit:** Outside such transactions, a user-defined type still counts as a large merge, in which a routine cannot write.
