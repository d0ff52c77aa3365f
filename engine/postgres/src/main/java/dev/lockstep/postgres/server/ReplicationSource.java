package dev.lockstep.postgres.server;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;

/**
 * The primary from which a standby copies.
 *
 * @param slotName the replication slot, and the name under which the standby acknowledges WAL
 */
public record ReplicationSource(String host, int port, String slotName) {
  private static final int CONNECT_TIMEOUT_MILLIS = 30_000;

  /** Throws unless the port accepts a TCP connection. */
  public void checkReachable() throws IOException {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(host, port), CONNECT_TIMEOUT_MILLIS);
    } catch (IOException failure) {
      throw new IOException(
          "cannot reach the primary at %s:%d: %s".formatted(host, port, failure), failure);
    }
  }
}
