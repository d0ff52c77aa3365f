# Running the rolling upgrade

We had kept the stored formats compatible and reasoned about each new message, but had never run the
runbook's loop from release 0.1.0. The first run stopped at the first node: `cluster wait` did not return in
seven minutes. An upgraded metadata follower asks the leader to confirm an entry's redundancy before it
answers, and a 0.1.0 leader has no such method. So the follower declined every query until the leader
changed. The four other replicas kept serving.

| Option | Assessment |
|---|---|
| Upgrade the leader first | An old replica can win the next election |
| Let the follower use the witnesses | Agents of 0.1.0 lack that method too, and are upgraded later |
| Skip the barrier if the leader has no such method | Chosen. That leader reveals the same entries without it |

`bin/check-upgrade` now upgrades 13 nodes one at a time, with a postponed copy that 0.1.0 began, a cross-shard
write and a procedure call after each node, and then commits and verifies the change. It is not part of
`bin/test`, because it needs a build of the earlier release.
