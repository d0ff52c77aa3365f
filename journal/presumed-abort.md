# Presumed-abort two-phase commit, as Lockstep uses it

## The problem

A change runs for hours on 120 shards and must end with one outcome on all of them. The coordinator
is expected to die on the way. Textbook 2PC blocks when that happens, because the decision is on the
dead coordinator's disk.

## What differs from the textbook, and why

**The log is the replicated metadata.** The coordinator has no disk, so any candidate can continue.
Paxos Commit would run one consensus instance per vote: 120 instead of 1, for the same fault
tolerance and one message delay less. That delay is irrelevant to a change that takes hours.

**"No record" cannot mean "aborted" while someone can still commit.** In the textbook a restarted
coordinator forgets undecided transactions. Here that would discard hours of copying at each crash.
So an intent without a decision means *undecided*. Whoever gives up first writes ABORT to the same
write-once slot, and obeys what the slot then holds. The presumption remains in three places: nothing
swaps without the COMMIT record; a shard rolls back state that the metadata does not know; and a
status request for an unknown id writes a tombstone before it answers ABORTED.

**A yes vote holds no lock.** `PREPARE TRANSACTION` around the swap was the obvious mapping. It keeps
the table locked from the vote to the decision, so a coordinator crash would stall writes for the
whole takeover (1.7 s measured) against a target of 100 ms. A prepared shard mirrors each write instead.

**Deciding and reporting are separate records.** After the COMMIT record, a prepared shard that is cut
off still serves the old schema. The options were to wait for every shard (a dead shard blocks the
answer), to read the metadata per statement (60,000 reads/s), or a serving lease. With the lease,
`Finish` follows the last swap, or 2.2 s. The mutations `serving-lease` and `lease-expiry-wait` each
remove one half of this, and the simulator reports a P1 violation for each.

**`Finish` has no epoch.** Its precondition, that all shards swapped or the leases expired, stays true
whoever observed it. So a client can send it, and P4 does not depend on a live coordinator.

**Intents are at most 4 records.** Per-partition records would be 2,000 competing writes. The shards'
intents differ only in their partition lists, which the catalog already has, so the plan is stored
once and a batch is a list of shard ids. One record would suffice. Four keep the failure of a partial
write real and tested, and let shards begin independently; the count is the same at 1,000 shards.

## Options rejected

- *Open the vote only if every READY report carries the current catalog version.* A steady stream of
  partition DDL would postpone the vote forever. The vote opens regardless and freezes the set, and
  each shard reconciles its partitions before it votes.
- *Hold the table's slot until every shard has cleaned up.* One dead shard would block all later
  changes. The price of releasing it early is the next finding.

## Finding

The simulator's first run (seed 98 of 4,000) failed with "a shard ran a change on another source
version". A shard voted yes and missed both the Commit step and `Finish`. It then accepted `Begin` of
the *next* change before swapping, and built its shadow from the old schema. Step validation was
correct; it says nothing about other changes. The rule: a shard applies all known decisions before
`Begin` and `Prepare`. The agent enforces it in `StepHandler.performAction`.
