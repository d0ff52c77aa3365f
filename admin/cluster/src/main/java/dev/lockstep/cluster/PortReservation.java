package dev.lockstep.cluster;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/**
 * A range of free loopback ports below the ephemeral range. Each block of the range has a lock port
 * that stays bound until {@link #close}, so no concurrent reservation takes the ports of a node
 * that is temporarily down.
 */
public final class PortReservation implements AutoCloseable {
  private static final int FIRST_PERSISTENT_PORT = 16_000;
  private static final int FIRST_LOCK_PORT = 23_800;
  private static final int FIRST_PORT = 24_000;
  private static final int BLOCK_SIZE = 50;
  private static final int BLOCK_COUNT = 160;

  private final List<ServerSocket> locks = new ArrayList<>();
  private int basePort;

  /** Reserves {@code portCount} consecutive ports. */
  public PortReservation(int portCount) throws IOException {
    for (int block = 0; locks.size() * BLOCK_SIZE < portCount; block++) {
      if (block == BLOCK_COUNT) {
        close();
        throw new IOException("no " + portCount + " consecutive ports are free from " + FIRST_PORT);
      }
      int firstPort = FIRST_PORT + block * BLOCK_SIZE;
      if (locks.isEmpty()) {
        basePort = firstPort;
      }
      try {
        locks.add(bindPort(FIRST_LOCK_PORT + block));
        checkPortsFree(firstPort, BLOCK_SIZE);
      } catch (BindException _) {
        close();
      }
    }
  }

  public int getBasePort() {
    return basePort;
  }

  /**
   * Returns the first of {@code portCount} free ports for a cluster that outlives this process. No
   * lock can protect them, so they are outside the range of the reservations.
   */
  public static int findPersistentBasePort(int portCount) throws IOException {
    int firstPort = FIRST_PERSISTENT_PORT;
    for (int port = firstPort; port < FIRST_LOCK_PORT; port++) {
      try {
        bindPort(port).close();
      } catch (BindException _) {
        // The gap covers the unbound ports of a neighboring cluster's last node.
        firstPort = port + BLOCK_SIZE;
      }
      if (port - firstPort + 1 == portCount) {
        return firstPort;
      }
    }
    throw new IOException(
        "no " + portCount + " consecutive ports are free from " + FIRST_PERSISTENT_PORT);
  }

  /** Throws a {@link BindException} that names the first port of the range that is in use. */
  public static void checkPortsFree(int firstPort, int portCount) throws IOException {
    for (int port = firstPort; port < firstPort + portCount; port++) {
      try {
        bindPort(port).close();
      } catch (BindException _) {
        throw new BindException("port " + port + " is in use");
      }
    }
  }

  private static ServerSocket bindPort(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }

  @Override
  public void close() throws IOException {
    while (!locks.isEmpty()) {
      locks.removeLast().close();
    }
  }
}
