package dev.lockstep.testkit.chaos;

import dev.lockstep.cluster.LocalNode;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Separates some nodes from all others, except for bridge nodes and this process, which reach both
 * sides. The node that opened a connection is found through {@code /proc}. Thread-safe.
 */
final class NetworkPartition {
  private static final Pattern SOCKET_ENTRY =
      Pattern.compile(
          "^ *\\d+: \\w+:(\\w+) \\w+:(\\w+)(?: +\\S+){6} +([1-9]\\d*)", Pattern.MULTILINE);

  /** A relayed connection. */
  record Link(int clientPort, int serverPort, String serverName, long acceptedNanos) {}

  private record Ports(int localPort, int remotePort) {}

  private enum Side {
    ISOLATED,
    BRIDGE,
    OTHER
  }

  private final Map<LocalNode, Side> sidesByNode = new HashMap<>();
  private final Map<String, Side> sidesByName = new HashMap<>();
  private final CompletableFuture<Boolean> healed = new CompletableFuture<>();
  private final Map<Link, Side> sidesByLink = new ConcurrentHashMap<>();

  /** The sides of the sockets that existed at {@code startNanos}. */
  private record Scan(long startNanos, Map<Ports, Side> sidesByPorts) {}

  private volatile Scan lastScan;

  /**
   * Scans before the partition takes effect. A scan takes seconds on a large cluster, and a link
   * that waited for one would be cut even if both of its ends are on the same side.
   */
  NetworkPartition(List<LocalNode> isolatedNodes, List<LocalNode> bridgeNodes) throws IOException {
    bridgeNodes.forEach(node -> sidesByNode.put(node, Side.BRIDGE));
    isolatedNodes.forEach(node -> sidesByNode.put(node, Side.ISOLATED));
    sidesByNode.forEach((node, side) -> sidesByName.put(node.config().name(), side));
    lastScan = new Scan(System.nanoTime(), scanSockets());
  }

  void markHealed() {
    healed.complete(true);
  }

  void waitIfSeparated(Link link) throws IOException {
    Side serverSide = sidesByName.getOrDefault(link.serverName(), Side.OTHER);
    Side clientSide = sidesByLink.get(link);
    if (clientSide == null) {
      clientSide = findClientSide(link);
      sidesByLink.put(link, clientSide);
    }
    if (clientSide != serverSide && clientSide != Side.BRIDGE && serverSide != Side.BRIDGE) {
      healed.join();
    }
  }

  private Side findClientSide(Link link) throws IOException {
    if (lastScan.startNanos() < link.acceptedNanos()) {
      synchronized (this) {
        if (lastScan.startNanos() < link.acceptedNanos()) {
          lastScan = new Scan(System.nanoTime(), scanSockets());
        }
      }
    }
    return lastScan
        .sidesByPorts()
        .getOrDefault(new Ports(link.clientPort(), link.serverPort()), Side.OTHER);
  }

  private Map<Ports, Side> scanSockets() throws IOException {
    Map<String, Side> sidesByFile = new HashMap<>();
    listOpenFiles(ProcessHandle.current()).forEach(file -> sidesByFile.put(file, Side.BRIDGE));
    sidesByNode.forEach(
        (node, side) ->
            node.listProcesses().stream()
                .flatMap(process -> listOpenFiles(process).stream())
                .forEach(file -> sidesByFile.put(file, side)));
    Map<Ports, Side> sides = new HashMap<>();
    for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
      Matcher entry = SOCKET_ENTRY.matcher(Files.exists(table) ? Files.readString(table) : "");
      while (entry.find()) {
        Side side = sidesByFile.get("socket:[" + entry.group(3) + "]");
        if (side != null) {
          sides.put(
              new Ports(Integer.parseInt(entry.group(1), 16), Integer.parseInt(entry.group(2), 16)),
              side);
        }
      }
    }
    return sides;
  }

  private static List<String> listOpenFiles(ProcessHandle process) {
    List<String> files = new ArrayList<>();
    File[] descriptors = new File("/proc/" + process.pid() + "/fd").listFiles();
    for (File descriptor : descriptors == null ? new File[0] : descriptors) {
      try {
        files.add(Files.readSymbolicLink(descriptor.toPath()).toString());
      } catch (IOException _) {
        // The descriptor was closed after the listing.
      }
    }
    return files;
  }
}
