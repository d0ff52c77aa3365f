# A schema change on separate machines, under faults

## Setup

Twelve shard machines that also ran the five metadata replicas and three coordinators, two gateway
machines (4 cores each) and one client (8 cores). PostgreSQL 15, TLS, fsync and three replicas. The
network was tunneled, with a round trip of at least 2 ms. A power loss dropped unsynced writes.

```sh
lockstep bench --partitions 2000 --rows 5000 --rate 5000 --connections 192 \
  --strategy copy --max-rows-per-second 2000
```

## Faults, in order

| Fault | Observation |
|---|---|
| The busiest primary and one other machine cut off both ways for 15 s | New primary after 4.3 s; the old one rewound. |
| A primary cut off from its standbys only | New primary after 12.8 s, of which 10 s is `wal_receiver_timeout`. |
| Power loss on a machine with a primary, a metadata replica and a coordinator | Failover; it rejoined unaided. |
| Inbound traffic of the leading coordinator's machine dropped for 15 s | Takeover and failover. |
| Outbound traffic of two machines dropped for 15 s | Failover. |
| Clocks of eight servers moved by one hour, in both directions, and of a gateway by two | No visible effect. They stayed skewed through the commit. |
| The next leading coordinator's machine destroyed; `cluster replace-host` | Three replicas and the metadata replica were rebuilt 33 s after their start. |
| Power loss on all twelve servers | The busiest shard served 17 s after its agents started. |

The throttle was then lifted. The change committed in epoch 4 after 438 s. The clients' record matched
all 11,949,443 rows, with no violation. Of 2.2 million writes, 1,026 got SQLSTATE 40003 and none got
another error.

Latency was poor: p50 7.0 s and p99 55 s during the change. A write took 23 ms before any fault, so
192 connections had little capacity above the offered rate, and each outage left a backlog. With 500
connections a single failover's backlog drained; see [the figures](component-measurements.md#the-slowest-write-at-a-failover).

## What the first attempt found

An earlier run with similar faults also committed, but does not count: its final check never ran.

- The benchmark still had the destroyed machine's address. It now rereads the cluster file. Direct
  reads also retry across a failover, because primaries move back 10 s after a change ends.
- A fresh clone compared the primary's retained WAL with the position from before its backup, and
  restarted itself needlessly. It now reads the position from the backup.

One defect remains: a command that is already running when a coordinator's host is replaced shows no
progress while that coordinator leads. It still reports the outcome.
