# How the gateway holds sessions, commits across shards and runs DDL

## The gateway terminates the protocol

A pooler forwards Parse and Bind to one server. Here the shard is known only at Bind, a statement can
need several, and a swap invalidates what a shard has prepared. So statements and portals live in the
gateway, and a shard first sees a statement at Execute. Forwarding each message would cost up to three
round trips per write instead of one.

Two look-aheads make that work. The protocol lets a server withhold results until Flush or Sync, so
the gateway may read the next message before it answers.

- Describe followed by Execute is answered from the execution.
- Execute followed by Sync, with nothing before it, is an autocommit statement and can be batched.
  Anything else opens a transaction on the shard, because a pipeline is atomic up to its Sync.

## Where the decision of a cross-shard write is stored

| Option | Cost | Outcome |
|---|---|---|
| A metadata record | A Raft commit per transaction (10 ms median in the dependency spike); stops without a quorum | Rejected: data traffic must not need the metadata |
| `pg_xact_status` of the deciding shard's transaction | No extra row | Rejected: a promoted standby can reuse a transaction id whose WAL it never received |
| A row that commits with one shard's own rows | One prepare fewer than full two-phase commit | Chosen |

These were compared by reasoning, not built. Whoever asks for an outcome first inserts an abort row
under the same key, so a gateway that resumes late fails on the unique index. Any client can read
`pg_prepared_xacts`, so the transaction name holds only a hash of the token that records a commit.

## DDL inside a transaction block

Flyway and psycopg wrap DDL in a transaction, so refusing it there would exclude both. Running it at
once and dropping the result on ROLLBACK could drop rows that another client had written meanwhile.
The gateway queues it until COMMIT instead. The price is that the same block cannot use the table.

## What the tests found

`ProtocolDifferentialTest` sends the same messages to a gateway and to PostgreSQL and compares every
reply. With the driver tests it found these, none of which psql or pgbench showed:

- A cross-shard query planned on a second session, which waited forever for the lock of a TRUNCATE in
  the client's own transaction. Planning now uses the client's session once it has written.
- After a failed pipelined write, a following Query got ReadyForQuery; PostgreSQL skips it until Sync.
  The client was one reply out of step from then on.
- After a column was added, pgjdbc sent three result formats for four columns, and got 08P01 before
  the gateway could compare the descriptions. That error now becomes the one on which pgjdbc prepares
  again.
- Flyway restores `search_path` with `set_config` to the value that it already has. The call removed
  the internal namespaces, and the agent saw no change to apply, so sharded tables disappeared for the
  rest of that transaction.

Reading the code against the promises found two more: `lockstep.changes` ran on shard 0 and so had no
answer while that shard was down, and the application login could create functions in `public`, which
is on the agent's search path.

## Timing against one PostgreSQL

Both runs of `bin/time-gateway` were on an oversubscribed machine (load average 60-80, then 170-290),
so only the ratios mean anything, and one run each cannot separate a gain from noise.

| Change between the runs | Case | Ratio before | Ratio after |
|---|---|---|---|
| Pipelined writes are flushed every 8 KiB instead of 48 KiB, so shards work while the gateway routes | Batch of 20,000 | 3.1 | 1.5 |
| No metadata read for a query that already reads every shard | Cross-shard read of 3 rows | 10.6 | 8.3 |

The worst remaining gap on the data path is a long transaction of single statements: 13 to 18 times
PostgreSQL, about 3 ms a statement. Each crosses six sockets instead of two, and four of those reads
wake a virtual thread through the JDK's poller. That cause is a guess; it has not been profiled.
