# One lock timeout stopped the busiest shard for good

## Problem

The first rehearsal with load from four hosts (12 shard machines, 200 partitions of 300,000 rows, 60,000
writes/s, servers of `60f6736`) never finished. Eleven shards were ready after 138 s. Shard 0 still waited for
"open write transactions" when we stopped the run after 376 s.

We had blamed the earlier failures at this rate on CPU and on the client's network. But the busiest primary
had 2.2 of 8 cores idle, and this was before the change had started. 300 samples of `pg_stat_activity`:

| Wait | Backends, on average |
|---|--:|
| `UPDATE`, waiting for a transaction id, a tuple lock or the lock manager | 144 |
| `UPDATE`, on a processor | 3.0 |
| `COMMIT`, waiting for a standby | 1.5 |
| `INSERT`, on a processor | 1.2 |

The hottest row takes about 400 updates/s. A batch applies many of them under one commit. But a write that
waited 20 ms for a row lock left its batch for a session, which holds the lock for a replicated commit of its
own. That allows at most about 250 updates/s at this network's round trip. So the first timeout started a queue that could
only grow, and every later batch timed out on it. On loopback a commit is fast enough to drain the queue,
which is why one machine never showed this.

## Options

None of the rejected ones was built; each fails on paper.

| Option | Why not |
|---|---|
| A longer lock timeout in batches | A client transaction that holds the row for longer starts the same queue. Other writes of the batch wait too. |
| Keep the write in the agent and retry | The client's cancel request and timeouts do not reach it. |
| Retry from the gateway, never in a session | Polling starves behind a continuous queue of client transactions. |
| **One session per row and gateway; the other writes wait for it and return to a batch** | Chosen. The queue in PostgreSQL has at most one entry per gateway. |

Rows are identified by a hash, so a waiting write tries a batch again every 500 ms, in case its own row is free.

We also let the agent return all writes with the timed-out hash at once, to save repetitions of the batch.
`WriteBatchingTest` gives different rows one hash, and showed that this returns unrelated writes. It was removed.

## Result

On the same machines the shard then took its 54,000 writes/s, with 0.15 backends waiting for a row.
