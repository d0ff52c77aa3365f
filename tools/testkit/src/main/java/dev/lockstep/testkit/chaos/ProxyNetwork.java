package dev.lockstep.testkit.chaos;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.common.ClusterConfig;
import dev.lockstep.common.Json;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.wire.SocketListener;
import dev.lockstep.wire.Sockets;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Partitions the network between local nodes without privileges. Nodes listen on 127.0.0.1, and are
 * addressed as {@link #HOST}, where this class relays each port. A partition holds the bytes of a
 * connection and delivers them when it heals, as TCP retransmission does. Thread-safe.
 */
final class ProxyNetwork implements AutoCloseable {
  static final String HOST = "127.0.0.2";

  private static final int BUFFER_BYTES = 8 << 10;

  private final List<SocketListener> listeners = new ArrayList<>();
  private final List<NetworkPartition> partitions = new CopyOnWriteArrayList<>();

  /** Relays all ports of a cluster on {@link #HOST} whose nodes have not started yet. */
  ProxyNetwork(ClusterConnection cluster) throws IOException {
    restrictListenAddresses(ClusterConfig.resolveFile(cluster.directory()));
    for (NodeConfig node : cluster.config().nodes()) {
      for (int index = 0; index < NodeConfig.PORT_COUNT; index++) {
        listeners.add(
            new SocketListener(
                new InetSocketAddress(HOST, node.basePort() + index),
                socket -> relayConnection(socket, node)));
      }
    }
  }

  private static void restrictListenAddresses(Path clusterFile) throws IOException {
    JsonNode config = Json.MAPPER.readTree(clusterFile.toFile());
    config
        .get("nodes")
        .forEach(node -> node.withObject("").put("listenAddress", ClusterLayout.LOOPBACK));
    Files.writeString(clusterFile, config.toPrettyString());
  }

  void applyPartition(NetworkPartition partition, FaultPeriod period) throws InterruptedException {
    partitions.add(partition);
    try {
      period.waitForEnd();
    } finally {
      partitions.remove(partition);
      partition.markHealed();
    }
  }

  private void relayConnection(Socket client, NodeConfig node) throws IOException {
    boolean toPostgres =
        node.shardIds().stream()
            .anyMatch(shardId -> node.getPostgresPort(shardId) == client.getLocalPort());
    var link =
        new NetworkPartition.Link(
            client.getPort(), client.getLocalPort(), node.name(), toPostgres, System.nanoTime());
    waitUntilConnected(link);
    try (Socket server = new Socket(InetAddress.getLoopbackAddress(), link.serverPort())) {
      server.setTcpNoDelay(true);
      Thread.startVirtualThread(
          () -> {
            try {
              relayBytes(link, client, server);
              server.shutdownOutput();
            } catch (IOException _) {
              Sockets.closeQuietly(server);
            }
          });
      relayBytes(link, server, client);
    }
  }

  private void relayBytes(NetworkPartition.Link link, Socket source, Socket target)
      throws IOException {
    byte[] buffer = new byte[BUFFER_BYTES];
    try {
      InputStream input = source.getInputStream();
      for (int byteCount = input.read(buffer); byteCount >= 0; byteCount = input.read(buffer)) {
        waitUntilConnected(link);
        target.getOutputStream().write(buffer, 0, byteCount);
      }
    } finally {
      // The end of a connection does not cross a partition either.
      waitUntilConnected(link);
    }
  }

  private void waitUntilConnected(NetworkPartition.Link link) throws IOException {
    for (NetworkPartition partition : partitions) {
      partition.waitIfSeparated(link);
    }
  }

  @Override
  public void close() {
    listeners.forEach(SocketListener::close);
  }
}
