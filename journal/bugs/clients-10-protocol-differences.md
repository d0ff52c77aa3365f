# Five silent differences from PostgreSQL

**Found by** a model tester of clients. A portal missed rows of its Bind, a write committed after the loss of an advisory lock,
a NUL byte truncated a query, RELEASE kept READ ONLY, and ROLLBACK kept a sequence's RESTART.

**Cause.** A portal started at its first Execute; batches bypassed the session with the lock; the rest of a Query message was
ignored; the access mode was no part of a savepoint.

**Fix.** A bound query without side effects starts before the next statement, and before Sync in a block. A client with a
session-level advisory lock batches no write that can reach shard 0. The message gets 08P01. The end of a savepoint restores the
access mode. RESTART remains open: other clients may have drawn values beyond it by the ROLLBACK, and only locking the sequence
on every shard until then would prevent that. A portal that calls a routine or locks rows still starts at its Execute.

**Failed attempt for RESTART.** The statement ran in the client's transaction on every shard, which would hold that lock and roll back. It got
42501: no login owns a sharded sequence, and an owner could give a shard the values of another. Two other designs were rejected without a build.
Restoring the position at ROLLBACK would also undo another session's `setval` to a lower value, so ids could repeat. Deferring it to COMMIT would give
the transaction's own inserts old ids. The remaining effect is a gap in the ids, never a repeated one.

**Cost.** Those writes have transactions of their own. An error in the first row of a bound query is reported at Sync.

**Test.** `clients/protocol_and_session_differences.py`; `--sequence-restart` shows the rest.
