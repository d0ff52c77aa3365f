package dev.lockstep.cluster;

import dev.lockstep.client.ReplicaMethods;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.common.Polling;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.wire.link.LinkProtocol;
import java.time.Duration;

/** Moves the primaries off a shard node before a planned restart. */
public record DrainControl(ClusterConnection cluster) {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  public void setDrained(String nodeName, boolean drained) {
    NodeConfig node = cluster.config().getNode(nodeName);
    if (node.role() != NodeRole.SHARD
        || cluster.config().externalShards()
        || cluster.config().getReplicas(0).size() == 1) {
      throw new IllegalArgumentException(
          nodeName + " is not a shard node with standbys of Lockstep's own");
    }
    var _ = cluster.rpcClient().call(nodeName, ReplicaMethods.SET_DRAINED, drained, CALL_TIMEOUT);
  }

  /** Returns whether other nodes serve all shards of the node within {@code timeout}. */
  public boolean waitUntilDrained(String nodeName, Duration timeout) throws InterruptedException {
    boolean hadPrimary = !isServedByPeers(nodeName);
    if (!Polling.waitUntil(timeout, Duration.ofMillis(200), () -> isServedByPeers(nodeName))) {
      return false;
    }
    if (hadPrimary) {
      Thread.sleep(LinkProtocol.REFUSAL_PERIOD);
    }
    return true;
  }

  private boolean isServedByPeers(String nodeName) {
    return cluster.metadata().query(new Query.GetTopology()).listRunningShards().stream()
        .filter(shard -> shard.replicas().contains(nodeName))
        .allMatch(
            shard ->
                shard.primary() != null
                    && !nodeName.equals(shard.primary())
                    && shard.replicas().stream()
                        .filter(name -> !name.equals(nodeName))
                        .allMatch(name -> isCaughtUp(name, shard)));
  }

  private boolean isCaughtUp(String nodeName, ShardPlacement shard) {
    return cluster
        .probeReplica(nodeName, shard.shardId())
        .filter(status -> status.term() == shard.term() && NodeReadiness.isCaughtUp(status))
        .isPresent();
  }
}
