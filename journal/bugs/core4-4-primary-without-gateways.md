# core4-4: a primary that no gateway reaches is not replaced

- **Found by** a model tester of the core, with a partial partition. Open.
- **Symptom:** the shard's statements get `40001` until the network heals, and `cluster status` names no problem.
- **Cause:** the coordinator knows only its own probes and the agents' reports. Gateways report to nobody.
- **Considered, not built:** an agent that reaches no gateway could report itself as isolated. Agents never call gateways, so a firewall
  that forbids it would mark every node, and disable the failovers and switchovers that depend on that flag. Missing heartbeats do not
  show whether a gateway would reach a standby. A fix needs a report from each gateway on every shard node.
- **Way around:** `cluster drain` that node.
- **Test:** `core2/isolated_primary_is_not_replaced.py --gateway`, expected to fail. Its state is `racing`, because an unrelated failover on a
  busy machine would hide the bug.
