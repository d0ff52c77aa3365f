package dev.lockstep.gateway.routing;

import dev.lockstep.common.NodeConfig;
import dev.lockstep.core.failover.GatewayProbe;
import dev.lockstep.rpc.NodeContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import javax.net.ssl.SSLSocket;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the coordinator which shard nodes this gateway reaches. A check is a TLS handshake on the
 * data port, which a standby's node completes too. Nothing is checked while all primaries answer
 * their heartbeats. Thread-safe.
 */
final class NodeChecker {
  private static final Logger LOG = LoggerFactory.getLogger(NodeChecker.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final NodeContext context;
  private final Map<String, Boolean> reachability = new ConcurrentHashMap<>();
  private final Set<String> pendingNames = ConcurrentHashMap.newKeySet();

  NodeChecker(NodeContext context) {
    this.context = context;
  }

  /** Starts to check the nodes of {@code probe}, {@code silentNames} and the unreachable nodes. */
  GatewayProbe.Response handleProbe(GatewayProbe probe, Set<String> silentNames) {
    Set<String> names = new HashSet<>(probe.nodeNames());
    names.addAll(silentNames);
    reachability
        .entrySet()
        .removeIf(result -> result.getValue() && !names.contains(result.getKey()));
    names.addAll(reachability.keySet());
    for (NodeConfig node : context.cluster().nodes()) {
      if (names.contains(node.name()) && pendingNames.add(node.name())) {
        Thread.startVirtualThread(() -> checkNode(node));
      }
    }
    Set<String> knownNames =
        context.cluster().nodes().stream().map(NodeConfig::name).collect(Collectors.toSet());
    reachability.keySet().retainAll(knownNames);
    return new GatewayProbe.Response(Map.copyOf(reachability));
  }

  private void checkNode(NodeConfig node) {
    try (Socket socket = new Socket()) {
      socket.connect(
          new InetSocketAddress(node.host(), node.getDataPort()), (int) TIMEOUT.toMillis());
      socket.setSoTimeout((int) TIMEOUT.toMillis());
      var factory = context.credentials().getSslContext().getSocketFactory();
      ((SSLSocket) factory.createSocket(socket, node.name(), node.getDataPort(), true))
          .startHandshake();
      reachability.put(node.name(), true);
    } catch (IOException failure) {
      LOG.debug("cannot reach the data port of {}", node.name(), failure);
      reachability.put(node.name(), false);
    } finally {
      pendingNames.remove(node.name());
    }
  }
}
