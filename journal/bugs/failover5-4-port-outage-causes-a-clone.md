# failover5-4: a short outage of the primary's port turned a rewind into a clone

- **Found by** a model tester of replication.
- **Cause:** a `pg_rewind` that could not connect counted as one of three attempts, and these were used up within 2 s.
- **Fix:** the standby first opens a TCP connection to the primary. Until that succeeds it counts no attempt and leaves its data alone.
- **Rejected:** not counting the connection errors of `pg_rewind`. If packets are dropped, the replica would be marked as rewinding, and so have
  no vote, for nearly the whole outage.
- **Test:** `ShardReplicaTest.rewindsADivergedPrimaryWithoutCloning` begins with five refused connections.
- **Cost:** one connection for each rewind.
