# What a quiet host waits for

**Question.** [At full size](scheduled-profile.md) the quiet shards are the tail of both changes, and their 2-core hosts are idle for a quarter of the time. What do their builds wait for?
One machine cannot answer that: its nodes share a disk, and replicate without a network. One triple of 2-core hosts, with the gateway on a fourth, is the smallest cluster that can.

**They no longer wait.** With the [lower starvation threshold](scheduled-profile.md#one-triple-of-2-core-hosts), the hosts are idle for 1 to 7% of the time. 17 partitions of 300,000 rows per shard, one run each:

| Work | Time, s | Over PostgreSQL's own |
|---|--:|--:|
| PostgreSQL's own work for B, median host; for A | 43; 10 | |
| A rewrite with one index, without clients | 79 | Less work than B |
| B, with 135 writes/s on one shard | 115 | 2.7 |
| A, likewise | 17 | 1.65 |

The clients' 135 writes/s took 0.75 of that host's two cores before the change. In 12 s of B, a host with few clients spent 53% of its samples in the kernel:

| Cores | Work |
|--:|---|
| 0.43 | The change's backends |
| 0.47 | WAL replay, receivers and senders |
| 0.30 | The network's tunnel |
| 0.26 | The agent, of which the flush probe has 0.03 |
| 0.25 | Stolen |

## Fewer WAL flushes

Replication costs per message, not per byte: the load of the table sent three times the bytes with the same processor time in the tunnel. The WAL writer flushes every 5 ms, so that a commit finds little to flush.
B with 100,000 rows per partition and 60 writes/s, alternately:

| `wal_writer_delay`, `wal_writer_flush_after` | Time, s | Write p99, ms |
|---|--:|--:|
| 5 ms, 128 kB (kept) | 34.1, 34.9, 33.4 | 75, 50, 46 |
| 25 ms, 1 MB | 29.5, 29.1, 30.7 | 87, 59, 78 |

The longer delay saves 12% of the time, and costs 30% in p99. A run must first be valid, so it is not adopted. Both were settings, so there is no commit.
