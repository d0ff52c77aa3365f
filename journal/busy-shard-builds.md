# Where the busiest shard's partitions are built

**Question.** With isolated bulk work and a cheaper write path, does change A still gain from moving today's partition, and which writes of the busiest shard are slow in a change? That needs
60,000 writes/s over a network, but not the quiet shards: two triples of 8-core hosts and the load hosts of the reference run.

`bench --reference --partitions 102 --cooldown 30 --change A` on six shards; one run each, neither valid, and no violation. All of shard 0's partitions move to one triple here, which slows today's.

| | `--relocate never` | Default: 17 moves |
|---|--:|--:|
| Time, s | 23.6 | 73.8 |
| Write p99 before, during, after, ms | 28, 319, 61 | 46, 60, 103 |
| Slow writes of shard 0 before the vote | 182,000 | 4,200 |
| Slow writes in the seconds of the swap | 10,600 | 48,200 |
| Today's partition: copy, index, catch up, verify, s | | 28, 15, 17, 9 |

**Moves stay.** In place, the snapshot of today's index build made the hot rows slow after a few seconds, at a tenth of the real size. With moves, the source's clients notice almost nothing.

**The handoff alone makes a short change invalid.** The gate was closed for 127 ms until the decision, of which the last round took 95, and the target swapped in another 54. The backlog then took
over a second to drain. A change of 30 s may have 18,000 slow writes, and one of 120 s 72,000.

**The new owner stays slower:** its backends used 2.1 cores, against 1.2 on the source before the change. They maintain one more index.
