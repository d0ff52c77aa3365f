# Physical backup and restore to a point in time

The [logical backup](online-backup.md) passes through one host at 56 MB/s, and restores only its own instant. After a wrong
`DELETE`, everything since then was lost. [docs/repository.md](../docs/repository.md) describes the result. The options below were compared by
reasoning unless they have a figure.

## Archiving the WAL

| Option | Why not |
|---|---|
| pgBackRest, Barman, WAL-G | Debian 12 has pgBackRest 2.45 and Barman 3.4, which date from PostgreSQL 15, and neither pgBackRest nor WAL-G was found on conda-forge. |
| `archive_command` | `archive_mode` needs a restart of every server. A failing command retains WAL without a limit. A point every 10 s needs a segment switch every 10 s, which the standbys receive as up to 16 MiB. |
| `pg_receivewal` | It appends to a `.partial` file, which an object store cannot do, and it is one more process to supervise across promotions. |
| **The agent copies LSN ranges from `pg_wal`** | Chosen. Objects are immutable, and an idle shard stores a few hundred bytes per point. The bytes stay PostgreSQL's, and `pg_waldump` checks them at a restore. |

A replication slot retains what is not archived, and `max_slot_wal_keep_size` already bounds it. Standbys have the same slot,
because the checkpoint after a promotion could otherwise remove the WAL of the last round. A chunk is named by the term of the primary
that copied it. Terms are timelines and never repeat, so a deposed primary cannot overwrite anything, and a reader clips its chunks at the fork.

A gap has no record: the repository that should hold one is the thing that failed. A point is restorable if the listing has a base
backup and contiguous WAL for each shard (`WalCoverage`).

The first version trusted that a term identifies its WAL. That is false after the whole cluster is rolled back to a copy of its
directories: both histories continue in the same term from the same LSN, and a point of the second could have been restored from the
first one's WAL. An archiver now compares the last 64 KiB of the archive with its own WAL, and no point is recorded before that.

## A consistent point

Restoring each shard to a commit timestamp needs no coordination, but compares the hosts' clocks and divides cross-shard transactions.
So points are recorded: pause the client commits, mark, resume.

- **No shard resumes before all have paused.** Otherwise the deciding shard could commit after its mark, and a participant could run
  `COMMIT PREPARED` before its own.
- **The point may contain prepared transactions.** The logical backup polls until none is decided. Here the restored shards resolve
  them, which shortens the pause. But a participant can be marked, then commit, and the decider can delete the record before its own
  mark; presumed abort would then undo half of the transaction. Deletions are therefore suspended on all shards before the first pause. They need no draining: a
  deletion that passed the check before that concerns commits that precede every mark.
- **The metadata** is read before and after the marks (`RestorePointRules`). Copies and moves are not paused, so their positions can be
  inconsistent between shards; a restore aborts them.

The metadata leader records the points. The coordinator would have to fetch the whole snapshot twice per point, and to poll for the setting. The
leader has both in memory, and stores the snapshot only when it differs. Each call names the repository, so a shard stores no setting, and an
added shard needs no configuration.

The first limit of a pause was 100 ms. A shard whose disk stalls makes all others wait for the whole limit, and 100 ms in 10 s is exactly
the slowest percent of writes. It is now 50 ms, and doubles after each failure.

The first version paused all shards, then marked all, then resumed all. The busy shard thus waited twice for the slowest of 120, and each
failed attempt paused it for the whole limit: with one slow host, 50 + 100 + 200 + 400 ms in 8 s. Now the shards pause and mark in one call, in up to three groups
by write rate (`PauseGroup`). A slow quiet shard fails the attempt before the busy one has paused. The busy shard's pause is its running commit, one query and one round
trip, whatever the shard count. Marking before the others have paused is safe because `PREPARE TRANSACTION` pauses too: a later decision can only concern a transaction that the mark has as prepared.
Pausing only cross-shard commits would cost less, but a point could then have a client's later write without its earlier one.

## Restoring

| Option | Result |
|---|---|
| Recover one copy with `recovery_target_name`, and clone the standbys | Two transfers in sequence |
| Recover three copies independently | They promote separately, and diverge |
| **Stage three copies whose WAL ends at the point** | Chosen. Each equals a stopped standby, so the ordinary election, promotion and old-disk checks apply, with the point as the recorded position. |

Installing the data before the metadata would leave restored rows under an empty catalog after a crash. So the new metadata is the commit: its
placements name the restore, and a replica that sees one installs the copy with that id. A term as the trigger was rejected, because
ordinary failovers after an abandoned restore would reach it and replace live data.

## Measurements

One 32-core machine and one disk, at a load average of 22 to 61 from other work; PostgreSQL 15, three replicas, commit `d8c95360`.

| One shard of 655 MB, which compresses to 77 MB | Three runs | MB/s |
|---|---|---|
| `repository backup`, from the command's start until the base backup is stored | 3.9, 3.4, 3.0 s | 170 to 220 |
| `restore`, staging three copies | 3.7, 4.3, 4.1 s | 150 to 180 for each copy |
| `restore`, election and replay | 2.1, 2.4, 2.1 s | |

`bench writes --partitions 3 --connections 64 --rates 2000 --seconds 42` on three shards, alternately with the repository reachable and
unreachable, which records no points:

| | p50, ms | p99, ms |
|---|---|---|
| With points | 2.5, 2.5, 2.5 | 12, 16, 242 |
| Without | 2.5, 2.3, 2.3 | 48, 21, 22 |

Twelve sampled pauses took 3 to 33 ms, with a median of 7 ms. The machine's noise exceeds that effect. The cause of the 242 ms is unknown: the
gauge did not show failed pauses then, and their limit was 100 ms.

A second comparison, at 8,000 writes/s for 60 s on a virtual machine whose host withheld about half of the CPU time, was overloaded in both arms: p99 was 4.6 to 12.3 s
without a repository, and 0.7 and 17.8 s with one; the third run with one exceeded its 120 s. Both finished runs recorded all 7 points.

On PostgreSQL 18, with the repository on a full file system and about 500 MB of new WAL, each replica's `pg_wal` was 332 MB. Writes continued. The first
restorable point followed 23 s after space was freed, with an automatic base backup. With a repository whose `open` blocked, writes continued too.

`bin/time-repository` on one shard of 1,688 MB, which compresses to 230 MB, at a load average of 65 to 80 and before the two changes named below:

| Stage | Seconds | CPU seconds of its processes | Limit from the slowest process |
|---|--:|---|--:|
| Base backup | 14.0 | WAL sender 2.6, `pg_basebackup` 3.9, the agent's reading and compression 5.4 | 310 MB/s |
| Staging three copies on one disk | 14.3 | The agent's decompression 2.5 per copy | 670 MB/s |
| One partition of 3.4 million rows | Unfinished after 83 | The exporting thread 8.6 | |

Compression therefore runs on two further threads, which leaves `pg_basebackup` as the limit, at 430 MB/s. The `restore` command, which passes the rows through TLS twice, now
uses the optimizing compiler. Neither gain has been timed separately.

One run after both changes, with 456 MB on PostgreSQL 18 at a load average of 70 to 100: the backup streamed for about 1 s of the command's 3.9 s, and its WAL sender was in the bulk cgroup.
The restore took 13.5 s, of which staging took about 4 s. The partition's 920,000 rows were copied at 81,000 rows/s; an earlier run of 230,000 rows on PostgreSQL 15 had 18,000.

The script's first version measured a backup of 2 MB for 120 MB of rows: they were still in the standby's buffers, and the restore replayed them. It now runs a checkpoint first.

### On a quiet machine

32 cores, one disk, a directory as the repository, PostgreSQL 15, three replicas, commit `f49720e2`.

`bench writes --partitions 3 --connections 200 --rates 10000 --seconds 40` ran alternately on two clusters of three shards, of which one had a repository.
It recorded all 29 points that were due. Each figure covers 20 s, and thus two points.

| ms | p50 | p99 | Maximum |
|---|---|---|---|
| Without a repository | 7.7, 6.5, 7.4 | 12.7, 10.6, 12.0 | 18.9, 15.6, 20.0 |
| With points | 7.5, 6.8, 7.0 | 12.4, 11.1, 11.7 | 19.7, 20.7, 23.3 |

The points do not move p99 beyond the spread of the runs. They add 1 to 5 ms to the maximum. This is a sixth of the main job's rate, on 3 of its 120 shards.

`bin/time-repository` loaded one shard of 2,249 MB, which compresses to 306 MB. Its backup took 8.9 and 9.2 s from the command's start, which is 252 and 244 MB/s: at the target, without a margin.
The script had a timeout of 85 s, which was too short. It ended a third run before the backup's result, and the other two before the restore's. The restore was
[measured later](final-measurements.md#the-restore).

## S3

The AWS SDK with the JDK's HTTP connection adds 8.6 MB of jars, whose classes load only for an `s3://` location. Its Netty and Apache clients are excluded.
MinIO's client would add OkHttp and Kotlin. The parts of an upload are outside the heap, because four of 8 MiB or more are a tenth of an agent's. The credential chain is explicit,
since the default one probes the instance metadata address.

An hourly index of the points was planned, and is unnecessary. If two points are restorable, in the same terms, and the WAL between them is complete, so are all points between
them; a similar rule holds for gaps. Bisection in blocks of 360 reads 169 of a week's 60,480 points, plus about 9 per failover or gap, and no second object can disagree with the first.
`repository status` still lists every chunk, about 61 requests per shard for a week. Chunk names start with the LSN, so a restore lists only those after its base backup.

## One partition

The plan was to stage the deciding shards of the partition's prepared transactions too, which could be all shards. Instead each mark returns the prepared transactions and keeps its snapshot, and
the call that resumes reads their decisions in it. The point stores the committed ones, so any shard can be recovered alone. Extracting only the partition's files was rejected, because
replay fails on the missing pages of other relations. The rows travel by RPC, since a private server's port need not be reachable, and a gateway creates the table with its ordinary grants.

## WAL beyond the free disk

A private standby replays once 64 MiB are waiting, and its restartpoints remove the segments. Its position comes from the process title, because it has the source's passwords and may never accept
connections. One limit serves both kinds of restore; the price is that the last checkpoint interval is replayed again after the election. A restore of 1,973 MB of WAL, with a checkpoint every 65 MB, onto a
600 MB tmpfs took 18 s, and `pg_wal` peaked at 128 MB.

## Base backups

The WAL sender joins the bulk cgroup, and the stream takes its rate from the `HostScheduler`. A minimum rate of 20 MiB/s was withdrawn, because the scheduler treats such a demand as
urgent, and would have slowed the changes for it. A standby's backup starts at the primary's last checkpoint. Forcing one would shorten the replay by at most 15 minutes of WAL, and cost the busy shard a burst of page images.

## Not done

The simulator does not model cross-shard transactions, so the rules of a point have unit tests and `PointInTimeRestoreTest`, which restores ten points, one of them with a decided and an undecided prepared transaction. The grouped pause has not been timed. Base backups are always full. The S3 client has run only against SeaweedFS.
