# core3-3: a lease holder that was cut off from the shard nodes kept its lease

**Found by** a model tester of the core.

**Symptom.** The holder reached the metadata and no shard node. Beside a healthy coordinator, no failover ran and a change aborted.

**Cause.** Holding the lease depended only on renewals.

**Fix.** A holder whose probes fail on half of the shard nodes asks the other coordinators. If one reaches most nodes in three successive
rounds, the holder resigns. For 30 s it then waits 5 s longer than the others before it campaigns; at first it did not campaign at all,
even if its successor died. If no coordinator answers, the holder renews only every 16.5 s. Any running candidate then takes over, and
without one the epoch stays.

**Rejected.** Resigning without asking. The lease would circulate in every outage of the shard hosts, and each takeover aborts a change
with `--recovery abort`.

**Remaining.** A holder that misses under half of the nodes stays. It elects other primaries for those nodes.

**Test.** `core2/coordinator_without_shards_keeps_its_lease.py`, and `LeaseTest`. The script's option `--no-peer` failed before the second fix
and passes with it; CI does not run that option.

**Cost.** A new RPC, `ReachesShardNodes`. A coordinator of an earlier release does not answer it, so it takes over only after the delayed renewal.
