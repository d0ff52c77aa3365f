# Seeing a cross-shard transaction whole

## The problem

Transfers between shards keep `sum(amount)` constant, yet 16 to 62% of the reads below returned another sum. Each shard
took its own snapshot, and a two-phase commit becomes visible shard by shard. PostgreSQL cannot take a snapshot in the
past, so either the read repeats or the commit waits. Single-shard writes must not pay for either.

## Two designs

Both consider only commits that write two or more of the read's shards.

- **Validation** ("Try validating snapshots instead of deferring commits", 86d051f). The read registers on its shards, and
  repeats if such a transaction is prepared, or begins to commit before the snapshots exist. This is conservative: comparing
  the sets of visible transactions would accept more, but needs a history of commits on each shard. That was not built.
- **Barrier.** Later commits wait, earlier ones finish, and each shard lets go once it has bound the statement.

Three unreplicated shards, two closed-loop readers, closed-loop two-shard transfers, 3 s per figure. The first three
rows ran alternately, three times each; the last ran twice afterwards. Other work kept the load average of the 32 cores
between 32 and 80, so only large differences mean anything.

| | Reads/s, no writer | Transfers/s, 8 writers, no reader | 1 writer: reads/s | 8 writers: reads/s | transfers/s | transfer p99, ms | Wrong sums |
|---|---|---|---|---|---|---|---|
| 60f6736 | 291, 295, 522 | 370, 408, 760 | 377, 310, 738 | 242, 265, 246 | 411, 456, 415 | 53, 35, 40 | 2,134 of 6,536 |
| Validation | 336, 312, 746 | 443, 520, 1,237 | 147, 171, 317 | 1, 1, 2 | 524, 632, 1,236 | 41, 35, 16 | 0 |
| Barrier, polls of 4 to 32 ms | 255, 258, 512 | 464, 388, 450 | 136, 96, 163 | 26, 41, 34 | 90, 135, 113 | 200, 159, 303 | 0 |
| Barrier, polls of 1 ms | 228, 386 | 397, 663 | 151, 259 | 88, 120 | 225, 310 | 77, 46 | 0 |

With eight writers some transaction is nearly always prepared, and some validating reads returned only when the writers
stopped. The barrier stays. Its price is about half of the cross-shard commit rate while reads of the same shards run
without a pause. One run on 12 shards gave 64 reads/s and 186 transfers/s. 120 shards were not measured.

The first barrier backed off its polls. But a shard learns only from a poll that a transaction it waits for is deferred
elsewhere, so most polls ran into their timeout.

## Alternatives rejected on paper

| Idea | Counterexample | Instead |
|---|---|---|
| Pause only decisions, as a backup does | The deciding shard need not be among those read | PREPARE waits too |
| Wait for every prepared transaction | It may be prepared on B and deferred on C | The gateway passes the deferred ids to all shards |
| Set the barriers in shard order | 120 round trips | In parallel |
| A FIFO queue on each shard | Two readers arrive in opposite orders, with a writer between them | A reader's timestamp orders the waits; no result depends on it |
| Hold the barrier until the gateway releases it | A paused gateway stops commits | A commit revokes it after 400 ms, and the shard checks it after Bind |
| Give every late REPEATABLE READ join 40001 | Under continuous transfers each retry fails again | The connection remembers the shards and takes their snapshots together |

## UPDATE and DELETE in READ COMMITTED

PostgreSQL takes a write's snapshot at Execute and does not signal it, and the statement can wait for a row of the very
commit that its barrier would defer. So a DELETE could remove half of the rows that one transaction had inserted.
Only the last option was built.

| Option | Verdict |
|---|---|
| Validate afterwards and repeat | Reads starved that way with a far shorter interval, see above |
| Run it in REPEATABLE READ and repeat | Impossible inside a transaction, and starves on a frequently updated row |
| Start all shards under the barrier | Needs a signal for the snapshot, and two equal statements deadlock |
| Read the primary keys, then write those that still match | Misses a row whose key has changed, and evaluates a volatile condition twice |
| Bind `SELECT ctid … FOR UPDATE` under the barrier, then fetch and write shard by shard | Chosen. The row lock performs the same recheck as the write, and keeps the ctid valid. |

The price is a lock record in the WAL per row, three parallel round trips, and one more per written partition and batch.
Each write names its partition's bounds, because `tableoid` prunes nothing and every partition would be probed with every ctid.
A locking read needed no change: it has its snapshot at Bind like any query.

Batches of 10,000 rows were wrong under a deferrable unique constraint, which PostgreSQL checks after each statement:
`SET position = position + 1` failed with 23505. Deferring the constraint around the batches would need its current mode, which
PostgreSQL does not show. Such a table now gets one statement per partition, up to 1,000,000 ctids of gateway memory.
