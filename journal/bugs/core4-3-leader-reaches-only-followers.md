# core4-3: a metadata leader that reached only its followers stopped every change and failover

- **Found by** a model tester of the core, with a partial partition.
- **Cause:** the leader kept its majority, and followers declined every command.
- **Fix:** after one failed rotation through the replicas, a client asks a follower to forward its command, and prefers that for 5 s.
  The follower publishes a decision to the witnesses itself.
- **Rejected:** always forwarding. Clients would stay with a follower, and each command would cost another round trip.
- **Test:** `MetadataGroupTest.writesSurviveTheLossOfTwoLeadersAndARestartFromSnapshots` begins with a client that has no address of the leader.
- **Cost:** two new RPCs, `ForwardCommand` and `ExecuteForwardedCommand`. Beside replicas of 0.2.0, every second rotation fails.
