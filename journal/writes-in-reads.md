# A query that writes through an operator

A gateway repeats an autocommit read after a failure. A user-defined operator can write, and an overload of `+` is not
visible in the text, so a repeated SELECT could insert twice or be reported as rolled back.

| Option | Verdict |
|---|---|
| Treat unknown operator names as unknown functions | Kept, but misses overloads |
| A transaction for every read on shard 0 and adopted servers | Another round trip for each ordinary read |
| Run only the repetition in a transaction, and report 40003 if it writes | Built first. Its test failed: the row reaches the client before the commit fails, so there is no repetition, and the client got a false 40001. |
| The agent makes an autocommit read read-only, in the same round trip | Chosen. After 25006 the gateway repeats it in a transaction. If rows were already sent, the client gets 25006 and nothing is written. |

A query that reads settings gets a transaction, because drivers read `transaction_read_only` to find a primary.
