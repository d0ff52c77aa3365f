package dev.lockstep.client;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.ShardEstimate;
import dev.lockstep.core.model.Table;
import java.util.List;
import java.util.Map;

/**
 * A validated change with the results of its preflight checks.
 *
 * @param estimates one for each shard that answered
 * @param unreachableShardIds shards that must return within the shard timeout
 */
public record ChangePreview(
    Table table,
    ChangePlan plan,
    List<ShardEstimate> estimates,
    List<Integer> unreachableShardIds,
    List<NodeDisk> nodes,
    @JsonIgnore List<Map<Long, Double>> writeRatesByLatency) {
  ChangePreview withNodes(List<NodeDisk> newNodes) {
    return new ChangePreview(
        table, plan, estimates, unreachableShardIds, newNodes, writeRatesByLatency);
  }

  /**
   * The additional space for all replicas on a node, with WAL and sort files, the space that must
   * remain free besides, and the node's free space.
   */
  public record NodeDisk(String node, long extraBytes, long reserveBytes, long freeBytes) {
    public boolean isSufficient() {
      return extraBytes + reserveBytes <= freeBytes;
    }

    NodeDisk addDemand(NodeDisk other) {
      return new NodeDisk(
          node,
          extraBytes + other.extraBytes,
          Math.max(reserveBytes, other.reserveBytes),
          Math.min(freeBytes, other.freeBytes));
    }

    public String describeShortage() {
      return "node %s needs %d bytes of additional disk space and a reserve of %d bytes, and has %d bytes free"
          .formatted(node, extraBytes, reserveBytes, freeBytes);
    }
  }
}
