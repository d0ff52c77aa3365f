# Three checkers had been loosened

**Found by** a review of the history between `373a502` and `cf2a13c9`.

| Checker | What it missed | Now |
|---|---|---|
| `DecisionCheck` (T3) | Votes that repeat for minutes, and a quorum loss in a vote if the next reply was outside it | From its first vote a change has 60 s, beside the outages of shards, the quorum and all coordinators, with 10 s to recover. Overlapping outages count once, and a fault of a single shard node counts for 30 s at most. A loss that starts within 1 s of a voting reply interrupts that vote. |
| `StatusMonitor` and `Cluster` of the audit (T10) | A slow `cluster status` counted as a quorum loss. Commands were repeated after any error. | It asks each replica's `/health`. An error with a stack trace or a runtime exception is not repeated. |
| `LedgerCheck` (T11) | A partition that is split between two shards | A leaf on two shards is a violation. |

The first form of T3, 60 s from the first vote whatever happens, is not restored, because it is not the promise: outages
that each end before the shard timeout make a correct change miss votes for longer.

**What T10 hid.** `cluster undrain` on a starting node failed with "Method not found". The error now says that the node is starting.
A first fix waited while the node answered health checks without its replicas. Its test passed without it, because a node answers
health checks last.

**Tests.** `HistoryCheckerTest.boundsRepeatedVotes` and `excusesRepeatedVotesOnceForEachOutageOfAShard`, `LedgerCheckTest`, `ClusterCommandTest.explainsAMethodThatANodeHasNotRegistered`.
The audit's changes have no automated test.

**Not restored in T10.** The audit still repeats a command after any error that is not internal, and a `/health` reply that takes over 4 s
counts as a replica that is down. A list of the errors that faults explain needs audit runs to validate it.
