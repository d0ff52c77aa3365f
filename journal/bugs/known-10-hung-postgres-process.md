# One hung PostgreSQL process stopped a shard without limit (known-10, known-11, known-12)

- **Found by** a model tester of the known issues.

| Id | Paused process | Cause | Fix |
|---|---|---|---|
| known-10 | The startup process of an election's winner | The promotion waited without a deadline. | The primary resigns if that process has not run for 15 s. |
| known-11 | The postmaster | The connection probe ignored timeouts. | The server is stopped if the postmaster has not run for 10 s while a connection waits. |
| known-12 | The backend of one batch | A stall required that no batch ended. | One batch that starts no statement and does not end for 15 s causes a failover. |

- **Rejected:** plain timeouts for the first two, which restart a server that is only slow. CPU time and context switches distinguish that.
- **Reads, transaction blocks and swaps** have no valid time limit. A backend for which one may be waiting causes a failover if it
  is stopped or in an uninterruptible sleep, without running, for 15 s (`SuspendedBackends`). One that loops or sleeps causes none, and
  no rule could: it looks like a long query or `pg_sleep`, for which any client could then force a failover. `statement_timeout` bounds those.
- **Open:** a backend that also ignores that timeout stays until an operator terminates it. A routine that catches `query_canceled` behaves so, and
  would repeat that on the next primary. `StallDetectorTest.endsASleepingBackendThatIgnoresItsStatementTimeout` is expected to fail.
- **Tests:** `testing/reproducers/known/paused_startup_process.py`, `paused_postmaster.py`, `hung_backend_subset.py`; `StallDetectorTest`.
- **Cost:** a single disk flush of over 15 s during a promotion repeats the election.
