# Which sessions a swap may terminate

## Problem

`CutoverLockTest.noInsertReachesOnlyARetiredTable` runs 64 inserters through 100 swaps. Its case without a
gate failed once at a load average of 200, which we first attributed to the load. It then failed in CI, where
three single-row autocommit inserts ended with `57P01`. No row was lost.

The namespace swap terminated every session that still blocked its lock after 40 ms. The reasoning was that
the gate had already given writers their grace period. That is wrong for two kinds of session:

- One that connects to the shard's PostgreSQL directly never passes the gate.
- The gate deliberately does not abort a transaction whose commit has started. If its WAL flush took over
  90 ms, the swap terminated it. That freed the lock no sooner, because PostgreSQL defers the signal
  until the commit ends, and the client could lose the reply to a committed write.

## Options

| Option | Consequence |
|---|---|
| Retry for 3 s first, as Prepare does | The gate stays closed, so one idle transaction stalls all writes for 3 s, above the 1 s limit |
| Never terminate | One idle transaction stalls the shard indefinitely |
| Terminate only transactions older than 500 ms, as Prepare's last attempt does | The stall is at most about 540 ms, and only with such a blocker |

We chose the last, which also removes a special case. Transactions that the gate aborts are closed and
cancelled by the agent, so they do not wait for this limit. A backend that waits for the WAL is now exempt
at any age, like one that waits for a standby.

`swapTerminatesNoWriteTransactionYoungerThan500Milliseconds` fails without the change. The test that found
the bug is unchanged.
