package dev.lockstep.cluster;

import dev.lockstep.common.ClusterConfig;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.core.model.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Checks that a cluster with zones survives the loss of any one of them. */
public final class ZoneRules {
  private ZoneRules() {}

  /** Describes each node without a zone, and each outage that the loss of one zone would cause. */
  public static List<String> listViolations(ClusterConfig config) {
    List<String> unassigned =
        config.nodes().stream().filter(node -> node.zone() == null).map(NodeConfig::name).toList();
    if (unassigned.size() == config.nodes().size()) {
      return List.of();
    }
    List<String> violations = new ArrayList<>();
    if (!unassigned.isEmpty()) {
      violations.add("no zone is set for " + String.join(", ", unassigned));
    }
    violations.addAll(listOutages(config));
    return violations;
  }

  static List<String> listOutages(ClusterConfig config) {
    List<String> violations = new ArrayList<>(listMetadataViolations(config));
    violations.addAll(describeLosses(config.getNodes(NodeRole.COORDINATOR), 1, "the coordinators"));
    violations.addAll(describeLosses(config.getNodes(NodeRole.GATEWAY), 1, "the gateways"));
    for (int shardId : config.membership().listShardIds(state -> state != ShardState.REMOVED)) {
      List<NodeConfig> replicas = config.getReplicas(shardId);
      if (replicas.size() > 1) {
        violations.addAll(describeLosses(replicas, replicas.size() / 2 + 1, "shard " + shardId));
      }
    }
    return violations;
  }

  /** Throws for what no later command corrects easily. A single metadata replica is deliberate. */
  static void checkNewCluster(ClusterConfig config) {
    ZonedHost.checkZonesComplete(config.nodes().stream().map(ZonedHost::ofNode).toList());
    List<String> violations = listMetadataViolations(config);
    if (!violations.isEmpty() && config.getNodes(NodeRole.METADATA).size() > 1) {
      throw new IllegalArgumentException(violations.getFirst());
    }
  }

  private static List<String> listMetadataViolations(ClusterConfig config) {
    List<NodeConfig> replicas = config.getNodes(NodeRole.METADATA);
    return describeLosses(replicas, replicas.size() / 2 + 1, "the metadata");
  }

  private static List<String> describeLosses(
      List<NodeConfig> nodes, int requiredCount, String subject) {
    Map<String, List<String>> namesByZone = new TreeMap<>();
    for (NodeConfig node : nodes) {
      if (node.zone() != null) {
        namesByZone.computeIfAbsent(node.zone(), _ -> new ArrayList<>()).add(node.name());
      }
    }
    return namesByZone.entrySet().stream()
        .filter(zone -> nodes.size() - zone.getValue().size() < requiredCount)
        .map(
            zone ->
                "the loss of zone %s would stop %s: it holds %s"
                    .formatted(zone.getKey(), subject, String.join(", ", zone.getValue())))
        .toList();
  }
}
