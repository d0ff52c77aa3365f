package dev.lockstep.rpc;

import dev.lockstep.common.ClusterConfig;
import dev.lockstep.common.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Tells a running node the new hosts and ports of other nodes. Repeating it has no effect. */
public record NodeRelocation(List<NodeConfig> nodes) {
  /** Responds with whether an address changed. */
  public static final RpcMethod<NodeRelocation, Boolean> METHOD =
      new RpcMethod<>("RelocateNodes", NodeRelocation.class, Boolean.class, Set.of());

  /** A role that holds connections outside {@link RpcClient}. */
  public interface Listener {
    void handleRelocation(NodeRelocation relocation) throws IOException;
  }

  /** Makes the node of {@code context} apply relocations to its cluster file and connections. */
  public static void registerHandler(NodeContext context, Path clusterPath, Object role) {
    context
        .rpcServer()
        .register(
            METHOD,
            relocation -> {
              relocation.updateClusterFile(clusterPath);
              boolean changed = context.rpcClient().relocateNodes(relocation);
              if (changed && role instanceof Listener listener) {
                listener.handleRelocation(relocation);
              }
              return changed;
            });
  }

  /** Durably rewrites the cluster file at or in {@code clusterPath}, unless it is up to date. */
  public void updateClusterFile(Path clusterPath) throws IOException {
    ClusterConfig.updateFile(clusterPath, this::applyToCluster);
  }

  public ClusterConfig applyToCluster(ClusterConfig cluster) {
    Map<String, NodeConfig> byName =
        nodes.stream().collect(Collectors.toMap(NodeConfig::name, node -> node));
    return cluster.mapNodes(node -> byName.getOrDefault(node.name(), node));
  }
}
