package dev.lockstep.testkit.chaos;

import dev.lockstep.cluster.LocalNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Separates some nodes from all others, except for bridge nodes and this process, which reach both
 * sides. Thread-safe.
 */
final class NetworkPartition {
  /** A relayed connection. */
  record Link(
      int clientPort, int serverPort, String serverName, boolean toPostgres, long acceptedNanos) {}

  enum Side {
    ISOLATED,
    BRIDGE,
    OTHER
  }

  private final Map<String, Side> sidesByName = new HashMap<>();
  private final CompletableFuture<Boolean> healed = new CompletableFuture<>();
  private final Map<Link, Side> sidesByLink = new ConcurrentHashMap<>();
  private final ClientSideResolver postgresClients;

  /**
   * Only JVMs connect to the other ports. Listing a node's other processes takes seconds on a large
   * cluster, and a link that waited for it would be cut even if both ends are on the same side.
   */
  private final ClientSideResolver jvmClients;

  NetworkPartition(List<LocalNode> isolatedNodes, List<LocalNode> bridgeNodes) throws IOException {
    Map<LocalNode, Side> sidesByNode = new HashMap<>();
    bridgeNodes.forEach(node -> sidesByNode.put(node, Side.BRIDGE));
    isolatedNodes.forEach(node -> sidesByNode.put(node, Side.ISOLATED));
    sidesByNode.forEach((node, side) -> sidesByName.put(node.config().name(), side));
    postgresClients = new ClientSideResolver(sidesByNode, node -> node.listProcesses().stream());
    jvmClients = new ClientSideResolver(sidesByNode, node -> node.findProcess().stream());
  }

  void markHealed() {
    healed.complete(true);
  }

  void waitIfSeparated(Link link) throws IOException {
    Side serverSide = sidesByName.getOrDefault(link.serverName(), Side.OTHER);
    Side clientSide = sidesByLink.get(link);
    if (clientSide == null) {
      clientSide = (link.toPostgres() ? postgresClients : jvmClients).findClientSide(link);
      sidesByLink.put(link, clientSide);
    }
    if (clientSide != serverSide && clientSide != Side.BRIDGE && serverSide != Side.BRIDGE) {
      healed.join();
    }
  }
}
