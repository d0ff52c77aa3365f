# Simulating the protocol, and crashing it at exact points

## The boundary

The first sketch simulated only a pure planner. Retries, takeover timing and stale replies would then
have lived in the node, unsimulated, and those are the likely bugs. So the whole coordinator is a
single-threaded state machine behind `CoordinatorEnvironment`, and the node only runs its calls on
virtual threads. On the shard side only the rules are shared, because the rest is PostgreSQL
transactions. The simulator therefore proves the shard's rules and not the agent's code.

A seed with 4 shards costs about 3 ms of CPU, so a million take about 50 CPU minutes.

## What the runs found

| Found by | Finding | Fix |
|---|---|---|
| Seed 98 | A shard began the next change before swapping the previous one | See [presumed-abort.md](presumed-abort.md) |
| The first large run: 5 of 39,255 seeds | False P4 violations. A pause that was accepted just before the faults stopped committed after the harness had resumed all changes | The harness lets accepted commands commit first |
| Mutation `serving-lease` | **Not caught in 4,000 seeds** | See below |
| Every test with one metadata replica | A sole replica elects itself without a vote, so the bootstrap rule never saw an empty log | A rule for that case, with a test |
| Crash matrix, 1 of 54 cases | ABORTED, expected COMMITTED | See below |

**The surviving mutation.** With the serving lease removed, no promise failed. A violation needs a
shard that gateways reach but the metadata does not, and a gateway that still has the old version. The
simulator's partitions isolated whole nodes, and its gateways refreshed within 200 ms. A million
passing seeds said nothing about the lease. It now has control-plane partitions and idle gateways, and
the mutation is caught.

**The failed matrix case.** The test killed a shard's primary while the previous case's victim was
still in `pg_rewind` from that primary. That is the loss of two of three replicas, so waiting was
correct, and the vote timed out. The test now waits for both standbys before it kills. The case also
shows a real window: a replica has no usable data while it rewinds.

**Independent review of that edit (6ff7bab).** A model that wrote neither the test nor the edit read
both. It did not rerun the matrix or see the failed run's logs.

- The test was wrong. It required COMMITTED while the victim stayed dead, which holds only for the loss
  of one replica, and it never established that precondition. ABORTED is a safe outcome of a double fault.
- It is as strict in what it asserts: the edit changes no crash point, expected outcome, assertion or
  timeout. It adds one check, that every standby rejoins within 3 minutes before the next kill.
- It no longer kills a primary during a rewind, which it had done only by accident. The failed case
  stopped at the outcome assertion, so it did not check the acknowledged rows after that double fault.
- The wait is between the breakpoint and the kill. The coordinator stays blocked, but shards keep copying
  and can apply a recorded decision from their own metadata reads, so a kill is less likely to interrupt
  that work. The wait has since moved before the submission, so the kill follows the breakpoint at once.
  All 54 cases of each strategy passed in that form on the first run.

## Crash points without hooks in the product

Polling the status and killing when a phase appears cannot hit a window of 20 ms, and cannot show
that it did. Fault switches in the node were ruled out. The node takes its transport as a constructor
argument; a `main` class in the test sources wraps it with a breakpoint. The same mechanism holds a
leader's `Prepare` and `DecideCommit` across a SIGSTOP. A normal leader would resign on waking and
send nothing, so the test of fencing would pass without exercising it.

The 120-shard run showed one more thing. A successor that had chosen to abort hit the `Prepare`
breakpoint: it kept sending the current phase's step until its ABORT record committed. That was safe,
but it locked out writers on every shard for nothing. It now sends no step while an abort is pending.
