# core3-1: a hung disk on the metadata leader stopped all changes and failovers

**Found by** a model tester of the core, with `fsfreeze`.

**Symptom.** The leader stayed for as long as its disk hung. No command committed, so no shard could elect a primary. `cluster status` showed no problem.

**Cause.** Ratis commits nothing beyond the leader's own flush index, and its heartbeats need no disk. The replica noticed only write errors.

**Fix.** `FlushMonitor` reports a flush that has not advanced for 3 s. A leader then steps down, which writes nothing, if a majority of the
group has entries beyond its flush index. If it campaigns, it blocks while it stores its term, before it asks for a vote.

**Rejected.** Restarting the Raft server, as after a write error: closing it waits for the disk. Stepping down at any stall: with one
replica, or one slow disk under all of them, that would also stop queries and so the shards' leases.

**Test.** `core2/hung_metadata_disk_stops_the_cluster.py`. With the fix, a write to a killed primary's shard succeeded after 6 s.

**Cost.** A leader with a stall of over 3 s causes an election.
