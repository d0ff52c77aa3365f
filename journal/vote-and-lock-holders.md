# What a yes vote promises about locks

## Anti-wraparound vacuums

The lock code assumed that a request for SHARE UPDATE EXCLUSIVE displaces autovacuum. PostgreSQL does not cancel a worker
that prevents wraparound. With one slowed worker, a committed `ADD COLUMN` left its shard unavailable until the worker was
cancelled by hand, and a finished copy missed its vote.

| Option (only the last was built) | Verdict |
|---|---|
| Cancel the worker, then request the lock | The next worker can take the partition in between. |
| Cancel from each place that waits | There are over 15: concurrent index builds, drops of triggers, tables and partitions. A new one would be forgotten. |
| One poller cancels any worker for which an agent session waits | No call site knows of it. It costs one query per 200 ms while a change is open. |

A swap that fails forever would cancel vacuums forever, so the poller stops at `vacuum_failsafe_age`.

On an adopted server the agent has no superuser. There the shard does not vote while such a worker runs, or while a partition
will reach its limit within 60 s at the measured rate of transactions. A fixed margin would never be passed on an idle
server. The first test of this never became READY for a copy: the shadow partition inherits the storage parameters and had
its own worker. The monitor was right, because an adopted swap locks the shadow too.

The same rule covers every holder that the agent does not terminate: DDL, `VACUUM`, superusers and prepared transactions.
`LockHolder` classifies them in one query, for the vote, the wait and the termination. A holder that arrives between the vote
and the swap still blocks it; only holding the lock through the vote would prevent that, and writers would wait as long.

## No fallback to a copy

An in-place change used to become a copy on one shard after about 4 s behind a long query, while `status` said "in place".
On an adopted server the copy's swap then terminated the query. The fallback is deleted. The cost: under long queries that
never cease, an in-place change now waits visibly until the operator requests a copy.

`VALIDATE CONSTRAINT` reached the fallback by another route. Eligibility was probed on a *new* partition, whose constraint is
valid from the start, so the probe saw no scan. A special case for that statement would have left others, such as a constraint
on one partition or more than 200 partitions. Each shard now probes its own partitions in the preflight.

One replacement remains: direct DDL after the vote can make the statements read rows, and the change can no longer abort.
That copy is reported as BLOCKED. The same class resumes a fallback that release 0.1.0 began.
