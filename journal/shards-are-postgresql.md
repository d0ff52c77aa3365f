# Shards are PostgreSQL

## Problem

A shard must store typed rows durably, evaluate any DDL and expression that a user writes, build
indexes, and replicate. The project is about changing the schema atomically across shards, and a
result counts only if it equals what PostgreSQL gives for the same DDL.

## Options

Only the last was built; the first two were rejected by reasoning.

| Option | For | Against |
|---|---|---|
| A storage engine of our own | Small; easy to simulate | Types, casts, defaults and constraints would be imitations. No existing fleet could be adopted. |
| An embedded Java database | One process per node | Another dialect; replication would be ours to write. |
| One PostgreSQL per replica | Its DDL is transactional and is the reference. Checkpoints and votes commit with the rows, and physical replication carries both. | 360 servers for 120 shards on one machine; failover is left to us. |

Physical replication also removes a class of faults. Change logs are ordinary tables, so no logical
slot exists that a promotion could lose.

## What it costs

120 shards with three replicas on one shared 32-core machine, PostgreSQL 15, before any JVM tuning:
90 s to start, 11 GB of disk, and 10.7 GB of proportional memory for the 360 servers.

We expected `initdb` and the 240 base backups to dominate, and had planned a shared template
directory. At 30 shards the CPU time per node until it served was 2.6 s for PostgreSQL and 9.9 s for
the agent's JVM. The template was dropped, and the work went into [the JVM](jvm-footprint.md). Two
cheap measures stayed: one database is renamed and `template0` is dropped, which leaves 15 MB of
catalogs per server, and a dense machine uses 4 MiB WAL segments.

## Process control

- The postmaster is a direct child, with `restart_after_crash = off`. A self-restarted primary would
  show commits that never replicated.
- Backends outlive a killed postmaster. The agent finds them by their working directory and kills
  them before it reads the WAL.
- Under root, PostgreSQL runs as another user, who often cannot traverse the cluster's parent
  directories. Instead of changing their permissions, the agent passes a directory descriptor.

## A bug

`min_wal_size` was twice the segment size that the node would choose, and that choice depended on
free disk. The full-disk test moved a 16 MiB-segment directory to a 1 GiB disk, and PostgreSQL refused
to start. So would any node restarted with a nearly full disk. The lower bounds are now constants.
