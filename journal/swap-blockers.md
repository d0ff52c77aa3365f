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

## A deadlock with direct DDL

`AdoptionTest.keepsAPartitionThatIsAttachedDirectlyAfterTheVote` failed once with `40P01` in its own DDL.
`CREATE TABLE (LIKE events)` takes ACCESS SHARE, and `ATTACH PARTITION` upgrades that to SHARE UPDATE
EXCLUSIVE. The swap holds the latter while it waits for ACCESS EXCLUSIVE. PostgreSQL fails whichever of two
conflicting upgrades comes second, without waiting for `deadlock_timeout`, so the swap's 40 ms timeout
does not help. The DDL rolls back, and nothing is lost.

One cause was ours. After a failed attempt, the swap waited outside the lock queue only for writers. Behind
a long reader it therefore queued again after every 80 ms pause, with no chance of success, and held up every direct
client each time. It now waits for readers too when it needs ACCESS EXCLUSIVE: two attempts per 3 s of grace.

The remaining window needs the swap to give up its definition lock before it queues. We did not build that:
the check under the exclusive lock is cheap only because that lock excludes most DDL, and an omission there
would silently undo a client's DDL, which is worse than a retryable error. The manual states the error, and
the test's DDL now takes its strongest lock first. Its assertions are unchanged.
