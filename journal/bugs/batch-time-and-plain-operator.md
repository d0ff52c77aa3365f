# batch-time, plain-operator: two gaps of the faster data path

A model found both by reading the code.

**batch-time.** The writes of a batch share a start time. Writes to a table with an `updated_at` trigger are now batched too. If one batch has two updates of a row,
the first client's `RETURNING updated_at` equals the value after the second update, so its next conditional update does not notice that one.
`SET updated_at = now()` behaved so before. Only `RETURNING` shows a state inside a batch, so the fix
restricts only writes that have it (`RowHint`): they run last, and a row gets one that stores the time per batch. Keeping every second write of a
row out of the batch would have limited a hot row with an `updated_at` column to one update per commit. `DataPathLimitsTest` and `BatchQueueTest` cover it.
Rows are compared by a hash of their key's text, which ignores case, leading zeros and punctuation. Other spellings of one key, and updates of the key, remain open.

**plain-operator.** Open, without a test. See [plain transactions](../plain-transactions.md). The same window was closed for views; two trials with an operator lost nothing.

**Closed later:** a write with a key that is not canonical counts as one with an unknown key (`BatchKeyTest`), and a function cannot create an operator (`ShardIsolationTest`). See [wrong answers by cause](../wrong-answers.md).
