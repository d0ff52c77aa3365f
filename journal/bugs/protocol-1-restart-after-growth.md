# A cluster that grew to 16 shards never started again

- **Found by** a model tester of the replication protocol.
- **Symptom:** after `add-shards` and a restart, the older shards had no primary. PostgreSQL logged `max_locks_per_transaction = 96
  is a lower setting than on the primary server`.
- **Cause:** a node derived the setting from the shard count, and every election starts its winner as a standby.
- **Fix:** a server starts with at least the value in its `pg_control`. That also starts a cluster that is already in this state.
- **Rejected:** a constant. 512 would stop the 0.2.0 standbys of a large cluster in a rolling upgrade, and 96 has this bug.
- **Test:** `testing/reproducers/protocol/restart_after_growth_to_sixteen_shards.py`.
- **Cost:** one `pg_controldata` for each start of a server.
