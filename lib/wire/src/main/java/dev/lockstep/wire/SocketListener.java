package dev.lockstep.wire;

import dev.lockstep.common.PeriodicTask;
import dev.lockstep.wire.io.EventLoop;
import dev.lockstep.wire.io.PolledSocket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.ServerSocketChannel;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts TCP connections and serves each on its own thread of the {@link EventLoop}. */
public final class SocketListener implements AutoCloseable {
  /** Serves one connection; the listener closes the socket afterwards. */
  @FunctionalInterface
  public interface Handler {
    void serveConnection(Socket socket) throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(SocketListener.class);
  private static final int BACKLOG = 4096;
  private static final Duration ACCEPT_RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration KEEPALIVE_UPDATE_INTERVAL = Duration.ofSeconds(1);

  private final ServerSocket serverSocket = ServerSocketChannel.open().socket();
  private final Set<PolledSocket> sockets = ConcurrentHashMap.newKeySet();
  private final PeriodicTask keepaliveTask =
      new PeriodicTask("keepalive update", KEEPALIVE_UPDATE_INTERVAL, this::updateKeepalives);
  private final Handler handler;

  public SocketListener(InetSocketAddress address, Handler handler) throws IOException {
    this.handler = handler;
    try {
      serverSocket.setReuseAddress(true);
      serverSocket.bind(address, BACKLOG);
    } catch (IOException failure) {
      serverSocket.close();
      throw new IOException("cannot listen on " + address + ": " + failure.getMessage(), failure);
    }
    Thread.startVirtualThread(this::acceptConnections);
    keepaliveTask.start();
  }

  int getLocalPort() {
    return serverSocket.getLocalPort();
  }

  /**
   * Enables TCP keepalive only on the sockets whose handler waits for input. A keepalive timeout
   * during a partition closes a socket without the peer's knowledge. A peer that sends next then
   * receives a reset, but one that waits for a reply would wait indefinitely.
   */
  private void updateKeepalives() {
    for (PolledSocket socket : sockets) {
      try {
        socket.setKeepAlive(socket.hasBlockedReader());
      } catch (IOException failure) {
        LOG.debug("setting SO_KEEPALIVE on {} failed", socket, failure);
      }
    }
  }

  private void acceptConnections() {
    while (!serverSocket.isClosed()) {
      try {
        PolledSocket socket = PolledSocket.wrapChannel(serverSocket.getChannel().accept());
        sockets.add(socket);
        EventLoop.startThread(() -> serveSocket(socket));
      } catch (IOException failure) {
        if (!serverSocket.isClosed()) {
          LOG.warn("accept on port {} failed: {}", serverSocket.getLocalPort(), failure.toString());
          LockSupport.parkNanos(ACCEPT_RETRY_DELAY.toNanos());
        }
      }
    }
  }

  private void serveSocket(PolledSocket socket) {
    try (socket) {
      Sockets.configureSocket(socket);
      handler.serveConnection(socket);
    } catch (IOException | UncheckedIOException failure) {
      LOG.debug("connection from {} ended", socket.getRemoteSocketAddress(), failure);
    } catch (RuntimeException failure) {
      LOG.error("connection from {} failed", socket.getRemoteSocketAddress(), failure);
    } finally {
      sockets.remove(socket);
    }
  }

  @Override
  public void close() {
    keepaliveTask.close();
    Sockets.closeQuietly(serverSocket);
    sockets.forEach(Sockets::closeQuietly);
  }
}
