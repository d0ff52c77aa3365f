# Batching writes without letting clients affect each other

## The problem

One shard gets 54,000 single-row writes/s. These are the CPU costs of one PostgreSQL 15 backend, from
`pgbench -M prepared` on a table of 17 partitions, three runs each. The machine was heavily loaded, so
only the ratios carry over.

| Statement | µs per row | Cores for the busiest shard |
|---|---|---|
| INSERT, one commit each | 270, 317, 530 | 14.5 at 45,900/s |
| 32 pipelined INSERTs, one commit | 31, 34, 36 | 1.6 |
| One INSERT of 32 rows | 21, 26, 27 | 1.2 |
| 32 pipelined UPDATEs by key | 77, 78, 78 | 0.63 at 8,100/s |
| The same with a generic plan | 54, 58, 58 | 0.47 |
| The same, naming the partition | 39, 39, 44 | 0.32 |

Sharing the commit gains 9x, merging rows another 1.3x (4b4f844), and generic plans 1.35x on updates
(47c2560). Naming the partition was not built: privileges and statement triggers belong to the parent.
Generic plans come with `enable_seqscan = off`, because today's partition is empty when its plan is
first cached.

## Which writes share a transaction

The first design (0497ea4) had one queue. Any write could join any batch, and one batch at a time
executed row-locking writes while earlier ones committed. Reading it against the requirements gave
three objections; it was replaced (29825c3) without a timing.

1. An insert waited whenever an update in its batch waited for a lock, 50 ms for each such update.
2. On a busy key, each batch waited for the previous one's commit. A standby that was slow for 50 ms
   would time those waits out and send the writes to sessions, which hold the same locks longer.
3. An `UPDATE` that scanned a partition delayed every other update of the shard.

Now only writes that address one row by a unique key, and `INSERT … VALUES`, are batched. The key's hash
selects one of three serial queues, so batches do not wait for each other, and a lock wait means that a
client transaction holds the row. The timeout can then be 20 ms, and 1 ms after the first one. A timeout
on a table lock repeats the batch instead; otherwise a Prepare would move every client into a session.

A savepoint per write would isolate errors, but it prevents merging, and over 64 subtransactions
overflow the snapshot cache of every other backend. After an error the batch rolls back and commits the
writes before the failed one. That write then runs first, so its error is true of committed data: a
duplicate of a row that later rolled back is never reported.

The three serial queues were later replaced by one that tracks rows: see [event-loop.md](event-loop.md).

## Faults found by reading

- A deferred constraint was checked at the shared commit, so one client's write could satisfy it for
  another's. Batches now run `SET CONSTRAINTS ALL IMMEDIATE`.
- The agent read each row into memory. One row larger than its heap would have ended the primary's
  process, and the next primary's after the retry. Rows are now streamed, and charged to the gateway's
  memory budget.
- A function could turn `synchronous_commit` off for its transaction. The agent sets it at commit.

## Deadlocks across shards

The first answer was a 10 s `lock_timeout` in transactions on several shards. It also failed
transactions that were only waiting, with 55P03, which applications do not retry. Agents now exchange
lock waits and cancel the client with the highest id on a cycle that two rounds confirm (78008e9). This
costs nothing until a statement has run for 1.5 s.

The first test expected a client that only queued behind the cycle to survive. It was cancelled: the
first waiter for a row holds its tuple lock, so it can be part of the cycle. One deadlock can therefore
have two victims. The test now has that client wait for another row.

## A shared `now()` dropped upserts

With `at DEFAULT now()` in the primary key, 16 clients that sent `INSERT … ON CONFLICT DO NOTHING` stored 771
of 3,200 rows: the rows of one batch had one key. Plain inserts were right, because a write that fails is
repeated in a new transaction. So only a comparison that raises no error can expose the shared value.

| Option | Verdict |
|---|---|
| Batch nothing that reads the clock | `created_at DEFAULT now()` is in most event tables; they would lose the 9x above |
| Require constants in every unique key of an upsert | Misses `WHERE excluded.at > t.at`, `WHERE at < now()`, the parameter `'now'` and `xmin`; excludes serial keys needlessly |
| Bind a time per write in the gateway | Adds a parameter and rewritten defaults to every insert, and moves `now()` to the gateways' clocks |
| Follow the value: the time may be stored or returned, never compared | Chosen. It is decided once per plan; an execution only scans its compared parameters for a `w` |

The options were compared by reasoning, not timed. The catalog does not mark exclusion constraints, so every
GiST, SP-GiST and hash index counts as a possible arbiter.
