# A healthy primary resigned although no successor could be elected

- **Found by** a model tester of the replication protocol.
- **Symptom:** the quorum was lost during the checkpoint before a planned switchover, and the shard stopped.
- **Cause:** the coordinator repeated its request, and the primary resigned without evidence of a quorum.
- **Fix:** the primary reads the metadata immediately before it resigns. A loss during the election itself, about a second, still stops
  the shard until the quorum returns, as in any failover.
- **Test:** `testing/reproducers/protocol/switchover_without_quorum_stops_a_healthy_shard.py`. It now pauses the checkpointer instead of racing it.
- **Open:** `ShardReplicaTest.servesAgainIfTheQuorumIsLostAfterAResignation` is expected to fail. The resigned primary cannot simply resume:
  without the metadata it does not know whether a successor was elected. The replicas would have to agree on that among themselves.
- **Cost:** one metadata read for each switchover.
