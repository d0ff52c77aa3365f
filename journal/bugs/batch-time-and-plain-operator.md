# batch-time, plain-operator: two gaps of the faster data path

Both are open. A model found them by reading the code, and neither has a test.

**batch-time.** The writes of a batch share a start time. Writes to a table with an `updated_at` trigger are now batched too. If one batch has two updates of a row,
the first client's `RETURNING updated_at` equals the value after the second update, so its next conditional update does not notice that one.
`SET updated_at = now()` behaved so before. A fix would keep a second write of a key out of the batch if the statement stores the time.

**plain-operator.** See [plain transactions](../plain-transactions.md). The same window was closed for views; two trials with an operator lost nothing.
