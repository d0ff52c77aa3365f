# Shard control as a planner per table

## Problem

One lock and one thread applied the steps, decisions and catalog of all tables on a shard.

- A swap that threw skipped the catalog, whose version its COMMIT had raised, so every table waited.
- A step replied only after its transaction. Begin on thousands of partitions outlasted the shard timeout, and
  the change aborted with "no reachable primary".
- The simulator had its own copy of this logic, with one table and swaps that could not fail. A million seeds
  therefore found neither fault.

## Design

`TablePlanner` is a function of one table's stored state, the view and the accepted steps.
`OperationScheduler` adds exclusion per table, retry delays and the BLOCKED list. Both are in `core`, and the agent
and the simulator only execute what they start. The rebuild of a lost commit, which was a class of its own,
became one rule: a COMMIT authorizes Begin and Prepare.

The alternatives below were compared on paper, not built.

### Where the epoch is checked

The transaction of a step used to lock the shard's state row first. With concurrent operations that row would
again serialize all tables, and a fence would wait for a long Begin.

| Option | Verdict |
|---|---|
| Check and store the request in a short transaction; do the work later | Simple, but work requested in a fenced epoch would commit after the fence. |
| A deferred constraint trigger that checks at commit | Needs a migration, and cannot see a newer step. |
| Check last in the same transaction | Chosen. The row is locked only for the commit. |

Checking last has a cost of its own: each takeover would roll back a long Begin. So the step that the new
coordinator repeats replaces the running operation's step, and the commit checks that epoch. An attempt whose outcome is
unknown is now awaited on its table's row instead of the state row.

### What concurrency broke

Each of these was safe only because of the single lock.

- The state was read in three statements. A swap between two of them would have shown COMMITTED with the old
  schema version, which is served without a lease. It is now one snapshot.
- A shard can store a catalog that contains a revision whose swap is still blocked. A metadata recovery would have
  aborted that change and kept its revision. The export now derives the COMMIT from the catalog.
- Catalog transactions wait for table locks, so they have their own connection.

### What is not stored

The stored states are the phase, the marker, the vote's attempt and the copy's stage, so the format is unchanged.
"Mirroring" was a volatile flag and is now read from the stage. BLOCKED is not stored: a stored reason would be false
after a failover, which ends every blocking session, and writing it can fail for the same cause as the swap.
The price is that its age restarts with the primary.

The engine still signals a wait by SQLSTATE 55000 or 55P03; `OperationExecutor` is the one place that turns exceptions
into results. A second copy after direct DDL still runs inside SWAP, as repeated Blocked results.

A cleanup has an alert but no deadline. Its usual blocker is a reader of the replaced table, which can be a backup of
many hours, and terminating that costs more than the disk space.

## A mistake

An attempt consumes its step, so the next round no longer planned the running Begin and discarded its history. `status`
then named the shard but not the operation. The simulator passed, because it checks only the reports of decided
changes; `BlockedChangeTest` found it.

## Size

The control code was expected to shrink, and grew. Lines before and after: `core/participant` 191 and 684; the agent's step,
state and operation classes 888 and 1,023; the engine's strategies, locks and hosting 1,602 and 2,104. Running tables
concurrently, the BLOCKED list, the withdrawal of votes and the handling of vacuums are all new, and outweigh the deleted
fallback, rebuilder and timers.
