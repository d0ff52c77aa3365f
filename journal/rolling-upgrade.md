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

## Release 0.3.0

The check lacked a pending DROP. A reader cannot keep one pending, because the first failover of its shard ends it, often
onto a node of the old release. A prepared transaction's lock survives every failover, so the check holds one until all
nodes are upgraded. It now also asserts that the copy and the move are unfinished at that point, and then runs a
retained change of two tables, its revert, a repack and a base backup on the upgraded data.

Each row is one run with 3 shards and PostgreSQL 15, on 32 cores with a load average of 160 to 380. Each passed run also
restored the old release's backup into 2 shards.

| From | To | During the upgrade | Result | Seconds |
|---|---|---|---|--:|
| `db3fff21` | `153bb817` | Two copies, a move, a DROP | Passed | 618 |
| `db3fff21` | The changes up to `47d67a6b` | The same | Passed | 392 |
| `cf2a13c9` | `153bb817` | The same | Failed: the dropped partition remained | 472 |
| `cf2a13c9` | `153bb817` | Two copies, a move | Passed | 483 |
| `373a502` | `153bb817` | Two copies | Passed | 543 |
| `60f6736` | `153bb817` | Two copies | Passed | 745 |

The failure is the case that the upgrade steps of `db3fff21` exclude. `cf2a13c9` stores no record of a drop, and an agent
deletes no rows without one; it logs the relation and asks for a `TRUNCATE`. `--without-drop` is for that release.

The check has no adopted servers. One separate run from `db3fff21` to `f725b665` upgraded 12 nodes beside a ready and a running
copy on two adopted servers, with direct updates after each node. Both committed with the expected sums, and left
no row security on the tables.

The review of the formats found one defect. `metadata recover` gave a snapshot with a repository, a policy or a repack the
version 3, which an earlier release opens, discarding those fields. It now keeps the surviving log's version, and derives
version 7 from a policy or a repack.

`formats/0.3.0` has a copy of format version 4, a cluster file with zones, and the log, snapshot, witness and shard state of one
real cluster. That log lacks `ReassignPartitions` and `CancelExpiry`. There is no such fixture of the chaos history, nor of the
formats that have no earlier fixture: the repository, the archive, the retained tables and the repack's queue.

A clone of `f725b665` from a `file://` URL, and the archive that it built, each ran `demo --shards 3` from another
directory. All four promises held, in 120 and 107 s. A checkout with the jars of 0.2.0 in `target/` builds a runtime without them.
