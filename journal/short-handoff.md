# A shorter handoff

## The problem

At full size, 16,940 of change A's 17,657 slow writes fell into the handoff's two seconds. In change B the sources learned the
decision 300 ms after the last vote ([profile](parallel-moves-profile.md)). The target is a longest write of 100 ms at 60,000 writes/s
and a round trip of 2 ms. **It is not reached.**

## Method

Six shards with three replicas and 102 partitions ran in one network namespace. The kernel had no netem, so a policy route sent every packet between
nodes through a TUN device, whose reader returned it after 0.95 ms. Clients and each agent's own PostgreSQL had no delay.
`lockstep bench --relocate always --rows 2000` made the change. A source logs its steps in the line `handoff:`, and
`log_min_duration_statement = 0` showed the statements of one run.

## What writers waited for

r is a round trip, and f a flush.

| Step | Before | Now |
|---|---|---|
| The writers end | One commit, the lock and the fence | The fence is replaced before the gate closes |
| The last round | 7r + 3f and the rows | The same. It follows a round of the busiest partition alone. |
| The handoff record | r + 3f | r + 2f |
| The vote | 2r + f | The same, with its command's code loaded |
| A target or another source learns the decision | A call that can open a TLS connection, 3 to 4r, and two flushes with a rename | With the vote's reply, and one flush in place |
| The swap | About 40 local statements and f | The same |
| The target applies the catalog | 12 local round trips to read its state twice, and f | One, and no flush |
| A gateway learns the owners | After the source's refusal: 3 to 4r and every partition | With the vote's reply: the revision |

## Options for delivering the decision

| Option | Verdict |
|---|---|
| Warm the last voter's connections, and notify the busy parties first | Leaves a linearizable read, 3 to 4r, after each notification |
| Forward the vote's result | A target needs a view and a catalog, so it would derive both. That is a new rule for the simulator and for leases. |
| A read that waits at the leader | Chosen. Its round trips precede the decision, and it is an ordinary linearizable read, so no rule changes. |

A gateway uses the prefetched catalog only after a refusal or its poll. Using it at once would send the new version to shards that have not read the
decision of a change without moves, and their writers would wait for that read too.

The witness file is overwritten in place, because a rename waits for the file system's journal, and so for the change's other writes. That is a second
candidate for B's 300 ms. I reproduced neither it nor the cold connections, which need many hosts.

## Measurements

Change A at 60,000 writes/s on an otherwise idle 32-core machine, in three alternating runs. The new version lacks the single read of the state.
**Both versions overloaded that machine before the change:** the clients were 4 to 13 s behind, so their latencies say nothing, and every step ran on
saturated processors. The changes were not measured apart, but the rows belong to different ones.

| ms | Before | After |
|---|--:|--:|
| The writers have ended | 16, 17, 37 | 23, 25, 16 |
| The last round | 88, 92, 86 | 106, 93, 83 |
| The record and the vote | 42, 37, 38 | 33, 42, 35 |
| The source has the decision | 18, 27, 23 | 5, 8, 6 |
| The busiest target has swapped | 77, 89, 70 | 89, 72, 60 |
| **From the gate to that swap** | 241, 262, 254 | 256, 240, 200 |
| Stops of the writers to install the capture | 17 | 1 |
| Their sum | 336, 371, 295 | 38, 38, 46 |

Only the delivery of the decision and the capture changed by more than the noise. I had expected the rounds to shrink when the quiet targets pause. They did not.

With three sources, on a machine with a load average over 100, the gates closed within 75 ms of each other, against 29 ms in an earlier run
at a load of 45. So these runs do not show a gain from `HandoffBarrier` either.

## Warm standbys

The commit "Compile the write path on the standbys of a busy primary" ran a target's synthetic writes on the standbys' agents, and the next one reverts it.
An agent that had run those writes still used 8.4 s of CPU in the 7 s after its primary was killed, at 6,000 writes/s; the other standby's used 4.4 s. That is one run
without a control. The synthetic writes pass neither TLS nor the link's decoder, and name no managed table, so real ones may discard much of the compiled code.

## What stands in the way

1. **The last round.** It holds the rows of the previous round's duration, and a round has a fixed cost of about ten round trips and flushes.
   Rounds that overlap, or one request for the snapshot and both queries, would shorten both.
2. **The swap.** Its statements took about 12 of 77 ms in the traced run. The rest is 40 round trips through code that runs once. A target could run
   that transaction during the record and the vote, and commit it at the decision. A failed vote would then have to restart its builds.
3. **The record** could be stored on the targets with the last round, if a source counted as handed off from that round's start.
