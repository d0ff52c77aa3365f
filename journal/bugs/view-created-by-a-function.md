# A failed transaction kept the write of a view that a function had created

- **Found by:** a trial of the gap that [the design of plain transactions](../plain-transactions.md) had accepted. A function created a view
  that calls a writing function. A transaction read the view, and its `COMMIT` failed on another shard. The view's write stayed.
- **Cause:** No command tag shows DDL in a function, so for up to 10 s the agent did not know the view's name. It sent no write probe, and the
  gateway committed shard 0 as a reader, before the writers. The connection was not reset either.
- **Fix:** On shard 0, a statement is plain only if its parse tree references no relation but sharded tables. Reading the catalog again after each call
  of a function would have ended the batching of triggers for any application that calls functions.
- **Cost:** One parse per distinct statement text on shard 0, not measured. A query of the catalog or of a partition by name takes the general path there.
- **Test:** `PlainTransactionTest.resetsTheConnectionAfterAViewThatAFunctionHasCreated`.
