# core4-4: a primary that no gateway reaches is not replaced

- **Found by** a model tester of the core, with a partial partition.
- **Symptom:** the shard's statements got `40001` until the network healed, and `cluster status` named no problem.
- **Cause:** the coordinator knew only its own probes and the agents' reports. Gateways reported to nobody.
- **Fix:** the coordinator asks each gateway every second. One whose heartbeats to a primary fail checks that node's data port, and all then
  check the shard's nodes. If most gateways answer, none reaches the primary and all reach a standby, an election starts.
- **Rejected:** an agent that reports that it reaches no gateway. Agents never call gateways, so a firewall could mark every node.
- **Test:** `core2/isolated_primary_is_not_replaced.py --gateway`, and `SlowHostSimulation` for gateways that are cut off themselves.
