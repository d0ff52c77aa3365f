# Where the time goes with one pipeline and the scheduler

**Questions.** [The last profile](parallel-moves-profile.md) named five obstacles, and only 120 machines under 60,000 writes/s show them together. Do the priority of today's
partition, the shorter handoff and the spread checkpoints make a run valid? Does the scheduler shorten the tail, or does steal time make it move partitions and lengthen the handoff? Does
steal time cause a switchover of the busiest shard? What happens when one host's disk falls to 15 MiB/s?

**A second question, for one triple of 2-core hosts.** About a sixth of the quiet shards' writes were slow throughout the run. Does a triple cause that by itself, or only
120 hosts on shared storage together? One machine cannot answer that, because it has neither these disks nor their hypervisor.
