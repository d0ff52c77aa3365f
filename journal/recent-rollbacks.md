# A disk that is rolled back by less than the witness interval

## Problem

A shard's write is acknowledged by the primary A and the standby B. A stays down, B returns on a copy
of its disk from one second earlier, and C lags. B and C pass every recorded position, elect one of
them, and the write is lost. The metadata had the same fault with two replicas down and a third rolled
back. Both reproduced on real processes: the shard elected the restored replica, and the metadata
answered without the record. The failover simulation had excluded such rollbacks; with them, seed 2898
of its 4,000 failed.

B and C are in the same state as if B had crashed one second earlier. Only A, the client, its gateway
and B's memory know the difference. So any remedy either waits in some harmless cases, or pays for a
third record of every commit.

## Shards

| Option | Cost | Verdict |
|---|---|---|
| Record each commit in the metadata | A Raft round per commit | No |
| Wait for both standbys, with an in-sync set | Every commit waits for the slower standby, and for a failure detector when one dies | No |
| Gateways store the position of each reply | A query per commit; an election must reach every gateway; a power loss erases it | No |
| A restarted replica counts only when all three answer | A PostgreSQL crash while one host is down stops the shard | Safe; the base rule |
| The base rule, with evidence for the common cases | Nothing per commit | Chosen |

The rejected options were not built. There are two kinds of evidence.

**A fingerprint in shared memory.** A volatile copy of the position was the first idea, but the agent
learns a position after PostgreSQL has acknowledged it, so that only shortens the window. The
fingerprint shows instead that the files are the same files:

| Restore | Detected by |
|---|---|
| `cp`, `tar`, `mv` of a copy | The inode and change time of `PG_VERSION` |
| Incremental, with modification times | The last segment's change time differs from its modification time |
| Block snapshot | The inode of `/sys/fs/TYPE/DEVICE`, which is new at each mount; mount ids are reused |
| `zfs rollback` | Nothing, so such file systems are never verified |

A fingerprint on the disk itself fails when the original directory is moved away and later moved
back. For the same reason a mismatch erases the stored one. `DiskFingerprintTest` runs the first three
rows, the third on an ext4 loop device. XFS and overlayfs were not run.

**The required standby.** With the fingerprint alone, a host that has been dead for a day plus a
restart of the primary's host would stop the shard, although the survivor acknowledged every write.
The primary therefore removes a disconnected standby from `synchronous_standby_names`, replicates one
commit, and then records the other in the metadata. It readmits in the opposite order. The price is
that a returning standby cannot acknowledge without a metadata quorum.

The rule "a verified last primary has every write" exposed a bug. The metadata silently skips a
position of an ended term, and the primary served anyway, so the metadata could name the wrong last
primary. It now reads the placement back.

100,000 simulation seeds pass with arbitrary rollbacks, host restarts and exclusions.

## Metadata

Waiting is no option here: P4 requires any three restarted replicas to answer. But critical records
are rare, so they can pay. An entry on four of five replicas survives one rollback in any majority,
and a healthy group gets there without another message. Only otherwise does the leader send the
position to all shard nodes. Sending it always would cost a call and an fsync per shard node and record.

- The wait follows the read. A follower can apply entries beyond the read index, so a barrier before
  the read would let them through.
- Witnesses stored only an index. A deposed leader's uncommitted entries can exceed it, so they now
  store the term too.
- An old disk also forgets its vote. A restarted replica now votes only in later terms than it found.
- Unreachable witnesses cannot block the answer, because P4 covers a change that has lost its shards.
  The fingerprint closes that case unless the host restarted too.
- The first version waited 1 s for them, longer than a client's attempt. Each retry appended an entry
  that waited again, so with two replicas and the shard nodes down no coordinator obtained the lease
  in 60 s. A chaos run of 55 faults had not found it. The timeout is now 0.5 s, then 0.15 s.

[The manual](../docs/replication.md#old-and-empty-disks) lists what remains impossible, and
[the same for the metadata](../docs/metadata.md#which-losses-p3-covers).
