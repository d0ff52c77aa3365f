# Where the busiest shard's partitions are built

**Question.** With isolated bulk work and a cheaper write path, does change A still gain from moving today's partition, and which writes of the busiest shard are slow in a change? That needs
60,000 writes/s over a network, but not the quiet shards: two triples of 8-core hosts and the load hosts of the reference run.
