# commit7-1: routines that are replaced beside a delayed DROP commit on shard 0 first

- **Found by:** A model tester of the fix of core7-1. The bug precedes that fix.
- **Symptom:** `BEGIN; UPDATE versions …; CREATE OR REPLACE FUNCTION …; DROP TABLE partition; COMMIT`, while a reader delays the drop. A client that
  has read the new version row runs the new body on shard 0 and the old one elsewhere, where triggers store old values.
- **Cause:** If the transaction has used no sharded table, `Participants.prepareWrites` names only one of its shards, so that it delays no snapshot
  barrier. The rule of core7-1 takes it for a transaction of one shard.
- **Rejected on paper; no code was tried:** Naming all shards would block every cross-shard read for as long as the request is delayed (core5-6),
  which can be hours behind a change. A fix needs a separate field in the link protocol, and plain inserts must then wait for their triggers.
- **Test:** `TransactionIsolationTest.runsTheRoutinesOfADelayedDropForTheNextLockHolder`.

## commit7-2: the waits of core7-1 and core7-2 under faults (open)

The same tester measured them. A paused peer of a delayed drop held a read on a healthy shard for 4.1 s, and until the end of the fault if the
quorum was lost too. A quorum loss after a migration's swap held inserts for 10 to 12 s. Each took 0.1 s before, with the lost update or the wrong
rows, so the fixes stay. No test shows these waits.

**commit7-1 was later narrowed** by the [vote before a drop](../drop-vote.md). A transaction whose DDL consists of drops now ends promptly, so it names all of its shards.
It remains open while the drop's shard stalls, in two cases. A plain `INSERT` waits for no prepared transaction, so its triggers store old values.
A transaction that also creates a partition still names one shard. `TransactionIsolationTest.runsTheRoutinesOfADelayedDropAfterOtherDdlOrInAnInsert`
is expected to fail.

**It was narrowed again** when a transaction's partition creations and drops became one catalog command. Its writes commit right after that command,
without waiting for the stalled shard, so the shards differ only during that commit. A transaction that also creates a sharded table still
has the drop as a step of its own, and the test now uses that form.

**Later:** the writes commit before the wait for the last drop, which also closes core5-6. Those tests pass. See [wrong answers by cause](../wrong-answers.md).
