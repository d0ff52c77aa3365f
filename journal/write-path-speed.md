# From 40,000 to 60,000 writes/s on one machine

All runs had the clients, 2 gateways, 3 shards of 3 replicas and the metadata on one 32-vCPU AMD EPYC
virtual machine with one disk, with TLS and fsync on. Each variant ran once, not three times
alternately, so a difference under about 20% is not established.

## The roofline

PostgreSQL needs about 1.8 cores for this traffic in batches of 32 ([write-batching.md](write-batching.md)).
The disk took about 100 MB/s, and a flush 0.1 ms. Neither is near a limit. A write on the link passes
from one thread to another about 20 times, counting the pollers and replication, and a closed-loop
PostgreSQL client cannot avoid one read and one write at each end of its connection.

## The first profile

At 60,000 writes/s on 600 connections the backlog grew to 10 s in 30 s: about 40,000/s completed, with a
third of the CPU idle. We had expected PostgreSQL to be the limit. No backend was over 30% busy.

- The top symbols were `_raw_spin_unlock_irqrestore` and `finish_task_switch`, 12% of all samples and a
  fifth of the busy ones, at 250,000 context switches/s. No Java method of ours stood out in a
  flight recording.
- `_bt_checkkeys` and `date_le` came next. The benchmark's own cross-shard read had a range on the first
  key column, and scanned today's whole index 60 times a second. It now lists its seven days.
- The busiest agent started with a 16 MB heap, collected 600 times and paused for up to 70 ms.

## Each change

`lockstep bench writes --rates 30000,60000 --seconds 14`, 1,000 connections. Each row adds to the one
above. Latencies are in ms.

| Variant | 30,000/s p50 / p99 | 60,000/s p50 / p99 | Cores at 60,000/s: gateways, agents |
|---|---|---|---|
| The corrected benchmark | 8.8 / 18.4 | 20.2 / 205 | 6.7, 2.8 |
| One platform thread polls sockets; gateways use 6 processors; agents start with a 128 MB heap | 7.2 / 13.7 | 10.9 / 25.9 | 4.9, 2.8 |
| A write link with 32 requests in flight collects requests for 0.2 ms | 6.9 / 12.4 | 10.5 / 23.7 | 4.7, 2.5 |
| Another append batch starts at 12 KiB of backlog, not 32 (8ee1797) | 7.7 / 18.8 | 1,475 / 1,532 | 4.6, 2.6 |
| One append batch without a backlog, and ZGC in gateways | 5.8 / 10.6 | 9.4 / 24.6 | 4.8, 2.5 |

The step from 40,000/s to the first row came from the corrected read and the added connections, not from
the product. The JVM options were the one large gain; the three were not measured separately.

The fourth row ran while the host withheld CPU (43 s of steal time, against 1 to 5 s in the others), so
it says nothing about its change, but it shows that 60,000/s has no headroom here. Without evidence for
12 KiB, the threshold went back to 32. ZGC did not lower p99 at 60,000/s and took a gateway to 944 MB
resident, against 544, so gateways keep G1. The third row is what ships.

## What remains

At 60,000/s the clients use 6.5 cores, gateways 4.7, backends 3.4, replication 3.1 and agents 2.5, and
43% of it is kernel time. At a quarter of the rate the total is still 12 cores, because batches shrink
and the number of commits stays at about the same level. Gateways pause 6 ms on average per collection.

The rate held only after a warm-up at 30,000/s and on a host with little steal time. A cluster that got
60,000/s from its start, with 25 s of steal time, fell 5 s behind, and a copy at that rate had not
finished after 55 s. Why it had not was not investigated. The targets of 10 ms at p99, 60,000/s through
a change and 100 ms for the longest write (164 ms at 30,000/s) are all missed on one machine.

Not tried: an event loop in the gateway instead of a virtual thread per client, COMMIT in the same round
trip as the batch, a minimum interval between the commits of a lightly loaded shard, and point reads on
the multiplexed link. A point read cost a backend about 140 µs, and 220 µs with the session reset.
