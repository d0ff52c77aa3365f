package dev.lockstep.testkit.chaos;

import dev.lockstep.cluster.LocalNode;
import dev.lockstep.testkit.chaos.NetworkPartition.Link;
import dev.lockstep.testkit.chaos.NetworkPartition.Side;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the side of a partition that opened a connection, through {@code /proc}. Thread-safe. */
final class ClientSideResolver {
  private static final Pattern SOCKET_ENTRY =
      Pattern.compile(
          "^ *\\d+: \\w+:(\\w+) \\w+:(\\w+)(?: +\\S+){6} +([1-9]\\d*)", Pattern.MULTILINE);

  private record Ports(int localPort, int remotePort) {}

  /** The sides of the sockets that existed at {@code startNanos}. */
  private record Scan(long startNanos, Map<Ports, Side> sidesByPorts) {}

  private final Map<LocalNode, Side> sidesByNode;
  private final Function<LocalNode, Stream<ProcessHandle>> clientProcesses;
  private volatile Scan lastScan;

  /**
   * Scans at once, so that no existing connection waits for a scan.
   *
   * @param clientProcesses selects the processes of a node that can open the connections
   */
  ClientSideResolver(
      Map<LocalNode, Side> sidesByNode, Function<LocalNode, Stream<ProcessHandle>> clientProcesses)
      throws IOException {
    this.sidesByNode = sidesByNode;
    this.clientProcesses = clientProcesses;
    lastScan = new Scan(System.nanoTime(), scanSockets());
  }

  Side findClientSide(Link link) throws IOException {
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
            clientProcesses
                .apply(node)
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
