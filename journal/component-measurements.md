# Measurements of single components

Each section has the latest measurement of one component. Most predate release 0.3.0 and were not repeated for it; a section names its commit where that was recorded.
[Benchmarks](../docs/benchmarks.md) has the figures of whole changes.

## SQL through a gateway

Medians in ms of `bin/time-gateway GATEWAY_URL POSTGRES_URL`, which alternates between one connection to
each. The cluster has 3 shards without standbys, and TLS; the plain PostgreSQL 15 has no TLS. Both have
fsync on and 12 partitions. Sizes count rows, and 3 rows are on 3 shards.
This is one run, recorded in commit `be19260`, on an otherwise idle 32-vCPU AMD EPYC virtual machine; large cases are repeated 3 times.

| Operation | Size | Gateway | PostgreSQL | Size | Gateway | PostgreSQL |
|---|--:|--:|--:|--:|--:|--:|
| Read by key | 1 | 0.63 | 0.28 | | | |
| Single-row `INSERT` | 1 | 1.6 | 0.57 | | | |
| Multi-row `INSERT` | 3 | 5.8 | 0.85 | 20,000 | 237 | 198 |
| Pipelined batch of inserts | 3 | 7.5 | 1.1 | 20,000 | 1,025 | 801 |
| Transaction of unpipelined inserts | 3 | 8.4 | 1.5 | 1,000 | 975 | 263 |
| `INSERT … SELECT` | 3 | 6.3 | 1.3 | 500,000 | 1,378 | 1,676 |
| `COPY FROM` | 3 | 7.8 | 1.1 | 500,000 | 587 | 1,378 |
| `COPY TO` | 3 | 1.5 | 0.80 | 1,000,000 | 507 | 506 |
| Scan | 3 | 1.1 | 0.31 | 1,000,000 | 514 | 393 |
| `ORDER BY` an integer | 3 | 1.1 | 0.29 | 1,000,000 | 489 | 741 |
| `ORDER BY` a numeric | 3 | 0.94 | 0.26 | 1,000,000 | 699 | 1,170 |
| `ORDER BY … LIMIT` | 3 | 0.98 | 0.29 | 10,000 | 14 | 13 |
| `GROUP BY` | 3 | 1.4 | 0.31 | 1,000,000 | 92 | 249 |
| The same with a new constant each time | 3 | 3.0 | 0.85 | | | |
| `\d table` |  | 20 | 4.0 | | | |
| `\dt` |  | 2.2 | 0.71 | | | |
| Create and drop a table (size in partitions) | 1 | 249 | 9.9 | 200 | 797 | 410 |

The deferred checks of a write that spans shards take a further round trip, which these figures do not include.

## The slowest write at a failover

Three shards on one 32-core machine and one disk, PostgreSQL 15, at commit `8b863c4`. Other work kept
the load average between 37 and 88. All processes of the busy primary were paused during the copy, at
about 55,000 written rows/s.

```sh
lockstep bench --partitions 1 --rows 2500000 --rate 8000 --rows-per-insert 8 --connections 500 \
  --strategy copy --max-rows-per-second 100000 --warmup 10
```

The slowest write took 3.6, 3.3 and 3.0 s in three runs. It takes longer if a metadata replica is
down too, if client writes alone outrun a standby's replay, or if the new primary cannot sustain the
offered load. [The journal](failover-under-load.md) has further runs.

On 120 separate machines at 45,000 single-row writes/s and without a
change, the slowest write took 3.1 s when the busy primary's processes were killed. That is one run; failover has not been measured at 60,000 writes/s.

## A handover

In three handovers under 1,000 writes/s from pgbench, on one 32-core machine with a load average of 76, the longest write took 1.7, 1.1 and 1.0 s.

## Commands

Seconds from `bin/time-commands`, as median (longest) of five runs during a throttled copy of 200,000 rows.
The cluster had 3 shards of 3 replicas, PostgreSQL 15 and its data on tmpfs. The 32-core machine was
oversubscribed (load average 56-87). Most of a command's time is the start of the JVM.

| Operation | 17 partitions | 2,000 partitions |
|---|--:|--:|
| `status` | 1.19 (1.69) | 1.70 (1.94) |
| `pause` | 1.28 (1.70) | 1.26 (1.75) |
| `resume` | 1.40 (1.74) | 1.13 (2.13) |
| `cancel` | 1.48 (1.56) | 1.19 (1.84) |
| `alter --dry-run` | 1.68 (2.26) | 1.80 (2.49) |
| `alter --detach` | 1.93 (2.52) | 1.76 (2.67) |
| `verify`, including the wait for the rollback | 2.18 (2.58) | 2.45 (2.86) |
| `SELECT * FROM lockstep.changes` in a new psql | 0.09 (0.17) | 0.07 (0.10) |
| The dashboard's request for a change and its partitions | 0.08 (0.17) | 0.06 (0.17) |

## Writes without a change

Three shards of three replicas ran on three 8-vCPU AMD EPYC virtual machines, with TLS and fsync on and no change running. Six further
machines each had a gateway and 1,000 connections of the [benchmark's traffic](../docs/benchmarks.md), of which 93% goes to one shard. The network was
tunneled, with a round trip of 2 ms. Latency counts from the scheduled start. Each range covers three runs on tables that fit in memory.

| Load | Measured for | p50, ms | p99, ms | Busy cores of the busiest host |
|---|--:|--:|--:|--:|
| 1,000 writes/s | 3 s | 6.0-6.4 | 8.2-8.7 | 1.0-1.3 |
| 60,000 writes/s | 20 s | 11-13 | 22-25 | 3.3-3.7 |
| 165,000 writes/s | 4 s | 20-22 | 40-57 | 5.2-5.5 |
| 64 closed-loop clients: 10,400-11,700 writes/s | 2 s | 5.4-6.1 | 8.2-9.3 | 3.0-3.2 |
| 64 closed-loop clients: 21,100-23,400 point reads/s | 3 s | 2.7-3.0 | 4.9-5.8 | 2.5-2.7 |

The shard saturates at about 175,000 writes/s of this traffic. A gateway takes 45 to 70 µs of CPU time per write, the least at the highest rate.
After 60,000 writes/s on one machine, commit `cc731e3` had 200 MB resident in the busiest agent and 600 MB in a gateway.
The [journal](write-path-saturation.md) has the method.

## The control plane

`ControlPlaneScaleTest` runs changes through 5 metadata and 3 coordinator processes, with fsync and
TLS, against shards that have no PostgreSQL. The times are the medians of three runs of 7 changes, on
one 32-core AMD EPYC machine, at commit 714deeb. The counts come from the simulator.

| Shards | Submit to COMMITTED | Log records | Messages |
|---|---|---|---|
| 120 | 0.55 to 0.65 s | 8 | 1,831 |
| 1,000 | 0.86 to 0.99 s | 8 | 14,842 |

A takeover came 0.7 s after a SIGKILL of the lease holder, and 2.3 s after a SIGSTOP.

## The check of routines on adopted servers

Its catalog query took about 0.2 ms with 17 partitions on the server, and 3 ms with 600.

## The simulator

| Shards | Seeds in the test suite | Largest run | Violations |
|---|---|---|---|
| 4 | 4,000 | 1,000,000 | 0 |
| 120 | 40 | 2,000 | 0 |
| 1,000 | 4 | 100 | 0 |

The largest runs are of commit `fd59322`. The million seeds take 15 minutes on 8 shared cores.

## The swap of an in-place change

For a new column and an index, it took about 0.35 ms for each partition.

## A restarted metadata majority

If the missing nodes drop packets instead of refusing connections, a bare majority answers about 6 s after
its start in a small cluster. With 120 shards under load and 2-core hosts, it formed a quorum after 10 to 14 s,
and a waiting `status` returned after 14 to 19 s.
