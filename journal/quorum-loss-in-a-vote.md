# A deadline after a quorum loss in a vote

## Problem

A reader delayed a vote, and the quorum was lost for 6 s. A client received UNKNOWN, the vote closed, and the change was
still RUNNING 86 s later. The rule compared two nodes' wall clocks, and noticed only losses of about 10 s. Clock skew
could also trigger it.

## Design

Each replica watches its own log position. After 1.5 s without an entry, or after its start, it reports the open votes in its
ticks, and the state machine gives those changes 40 s on the quorum clock. The alternatives were rejected by reasoning.

| Alternative | Problem |
|---|---|
| Use the tick's elapsed time | It is short after a restart, and when a tick from before the loss commits afterwards |
| Abort when the interrupted vote times out | Discards the copy although another vote could succeed in time |
| Keep the deadline in the leader's memory | An election loses it |
| Add a field to `Tick` | An older replica ignores it, and decides differently |

So the tick is a new entry type, which a leader logs only once every replica has reported that it can apply it. The old rule
remains for old entries: without it, a replay would revive an aborted change.

A slow election looks like a loss, so it can abort a change whose votes keep failing for 40 s.

After pauses of the majority for 6 and 15 s, status was final 43 s after the return, in one run each.

## A restart with half of the nodes lost

A restarted majority waited 30 s unless most witnesses answered. A position is stored on a majority of them, and any half
intersects that, so half suffices. The election now counts toward a lost shard's timeout too. With three of six shard nodes
lost, the first answer came after 4 s instead of 30 s and the final one after 46 s, in one run. With more than half lost, the wait remains.
