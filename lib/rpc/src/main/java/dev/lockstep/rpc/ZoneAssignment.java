package dev.lockstep.rpc;

import dev.lockstep.common.ClusterConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;

/**
 * Sets the zones of nodes in a cluster file. Only the operator's commands read zones, so a running
 * node merely stores them. Repeating it has no effect.
 */
public record ZoneAssignment(Map<String, String> zonesByNodeName) {
  public static final RpcMethod<ZoneAssignment, Boolean> METHOD =
      new RpcMethod<>("AssignZones", ZoneAssignment.class, Boolean.class, Set.of());

  /** Makes the node of {@code context} apply assignments to its cluster file. */
  public static void registerHandler(NodeContext context, Path clusterPath) {
    context
        .rpcServer()
        .register(
            METHOD,
            assignment -> {
              assignment.updateClusterFile(clusterPath);
              return true;
            });
  }

  public void updateClusterFile(Path clusterPath) throws IOException {
    ClusterConfig.updateFile(
        clusterPath,
        cluster ->
            cluster.mapNodes(
                node -> node.withZone(zonesByNodeName.getOrDefault(node.name(), node.zone()))));
  }
}
