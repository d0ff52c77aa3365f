# `metadata recover` trusted a deposed primary or an old copy (protocol-2, protocol-6)

- **Found by** a model tester of the replication protocol.
- **Symptom:** after a recovery, a shard served old rows. With a deposed primary, the catalog also lacked partitions, which the next
  primary dropped.
- **Cause:** any node that believed itself the primary answered the export. Every placement was recovered as term 1 with the first
  node as the current and the last primary, which renewed that node's lease and let it win an election alone.
- **Fix:** a primary exports only after it has replicated a commit; otherwise all replicas are stopped and compared. Each replicated
  shard starts with an election in a new term. The last primary is known only if it has just replicated, and the positions of a
  surviving log remain lower bounds.
- **Rejected:** taking the last primary from the surviving log, which can predate a failover.
- **Tests:** `testing/reproducers/protocol/metadata_recover_reads_a_deposed_primary.py`, `stale_copy_serves_after_metadata_recover.py`.
- **Cost:** every recovery causes one failover of each shard. A primary without a connected standby no longer suffices, and a shard
  with one remaining copy requires `accept-data-loss`.
