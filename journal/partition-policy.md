# A partition policy on the lease holder

## Problem

A table gains and loses a partition every day, and an external job had to do that. Its way to archive, `COPY` and then `DROP`, lost a row that
was acknowledged between the two. It also placed the next day without regard to the hosts, although that day takes about 90% of the writes.

## Decisions

No option below was built twice; the rejected ones were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Where is the policy? | In `Table`. Shards, restore points and backups already store that, so `metadata recover` and both restores keep it. | A field of the snapshot, which a recovery from the shards loses |
| How is a partition closed? | Two triggers, whose lock also ends earlier writes. They cover direct clients and replicate with the rows. | A check in the gateway or the gate, which cannot tell which rows an `UPDATE` matches. `DETACH`, which hides the rows from readers during the export. |
| And across a swap? | The copy is open. The drop names the schema version of its export, so the metadata rejects it, and the export repeats. | Carrying the triggers through copies, moves and reverts: three more places that can lose a row. Waiting for the change, which takes hours. |
| How is it read? | 512 blocks per transaction. Closed rows need no common snapshot. Each chunk checks the file, the triggers and the columns. | One `COPY`, whose snapshot would hold back vacuum and index builds, and whose lock would block a swap |
| What limits a wrong clock? | The median of all clocks; counting the kept ranges among those that exist; a token bucket | A cutoff time, by which one jump expires the whole table |
| What refills the bucket? | Lease renewals, which the state machine already counts | The wall clock, which is the suspect. The quorum clock, which runs only during a change. |
| What follows a restore? | Creations continue, and drops wait for the operator. | Resuming, which would drop again the day for which the cluster was restored |
| Where does a day go? | To the shards with the most processors and 20% of free disk | By the measured load, which is unknown a week ahead and low at midnight |

## Evidence

- `bin/simulate --policies --count 1000`: 36,939 drops, 7,526 swaps of a closed leaf and 3,336 reopenings, without a violation.
- Four rules were removed in turn, and each failed within 200 seeds: the schema version of the drop, the catalog version of a reopening,
  the rule that a pending drop stays closed, and the budget.
- One run of `PolicyWeekTest` archived 33 ranges. Of its inserts, 2,819 were acknowledged and all were found; 505 were refused and none was found.
- In a one-off trial, a partition stayed closed, or was closed again, through an in-place change, a move, a cancelled copy, a retained copy and its revert.
  It was then archived with its row.
- The same trial ran 20 scans and 20 inserts per second, open-loop, for 20 s per phase, on two unreplicated shards of a 32-core machine with a load average of 80.
  The slowest scan and insert took 237 and 79 ms without drops, and 327 and 113 ms beside 22 archived drops. None failed. That is one run.

## Wrong guesses

- The first dry run omitted drops. Ranges that fill a gap count among the kept ones, so they expire older ones.
- After `--interval` grows, the current cell of the grid begins before the oldest range. The first planner would have filled that gap,
  dropped it, and filled it again.

## Not done

- The export was not timed on a large partition, and placement was tested only on reported sizes, not on unequal hosts.
- A failover or a swap restarts an export from its first block, and the superseded files stay in the archive.
