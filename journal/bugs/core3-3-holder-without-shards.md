# core3-3: a lease holder that was cut off from the shard nodes kept its lease

**Found by** a model tester of the core.

**Symptom.** The holder reached the metadata and no shard node. Beside a healthy coordinator, no failover ran and a change aborted.

**Cause.** Holding the lease depended only on renewals.

**Fix.** A holder whose probes fail on half of the shard nodes asks the other coordinators. If one reaches most nodes in three successive
rounds, the holder resigns and does not campaign for 30 s.

**Rejected.** Resigning without asking. The lease would circulate in every outage of the shard hosts, and each takeover aborts a change
with `--recovery abort`.

**Remaining.** A holder that reaches neither the shard nodes nor a coordinator that does, or that misses under half of the nodes, stays.

**Test.** `core2/coordinator_without_shards_keeps_its_lease.py`.

**Cost.** A new RPC, `ReachesShardNodes`. A coordinator of an earlier release does not answer it, so the holder stays.
