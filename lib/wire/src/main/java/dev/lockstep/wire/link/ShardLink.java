package dev.lockstep.wire.link;

import dev.lockstep.common.NodeConfig;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.MessageReader;
import dev.lockstep.wire.MessageWriter;
import dev.lockstep.wire.PayloadReader;
import dev.lockstep.wire.Sockets;
import dev.lockstep.wire.io.PolledSocket;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gateway's connections to one primary of one shard: a pool of session links and one write link.
 * Closing it fails every request in flight, which releases the callers of a deposed primary that
 * does not answer. Thread-safe.
 */
public final class ShardLink implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ShardLink.class);
  static final int CONNECT_TIMEOUT_MILLIS = 10_000;

  private static final Duration DEPOSED_REPLY_TIMEOUT = Duration.ofMillis(500);
  private static final Duration DEPOSED_GRACE = Duration.ofSeconds(1);

  private final int shardId;
  private final NodeConfig node;
  private final SSLContext sslContext;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final SessionLinkPool sessionLinks;
  private final Heartbeat heartbeat;
  private final ReceiptReader receipts = new ReceiptReader(this);
  private volatile @Nullable WriteLink writeLink;
  private volatile boolean closed;

  public ShardLink(int shardId, NodeConfig node, SSLContext sslContext, SessionLinkBudget budget) {
    this.shardId = shardId;
    this.node = node;
    this.sslContext = sslContext;
    this.heartbeat = new Heartbeat(this);
    this.sessionLinks = new SessionLinkPool(this, budget, heartbeat);
    heartbeat.start();
  }

  public int getShardId() {
    return shardId;
  }

  /** Returns a session for exclusive use; closing it returns its connection to the pool. */
  public ShardSession openSession(SessionOwner owner) {
    return new ShardSession(this, sessionLinks.acquireLink(owner.countOpenSessions() == 0), owner);
  }

  /** Opens a session for one describe request, also while transactions hold all others. */
  public ShardSession openDescribeSession(SessionOwner owner) {
    return new ShardSession(this, sessionLinks.acquireDescribeLink(), owner);
  }

  /**
   * Commits one write or runs one point read, possibly in one transaction with concurrent ones.
   *
   * @param deferrable see {@link LinkProtocol#DEFERRABLE_REQUEST}
   * @return the RowDescription and DataRows, if any, and the CommandComplete
   * @throws PostgresException if the statement failed
   * @throws LinkException if the shard did not report the statement's result
   */
  public List<Message> executeInBatch(
      BoundStatement statement, RowHint row, boolean deferrable, Map<String, String> settings) {
    WriteLink link = writeLink;
    return (link == null || link.isClosed() ? openWriteLink() : link)
        .executeInBatch(statement, row, deferrable, settings);
  }

  private synchronized WriteLink openWriteLink() {
    WriteLink link = writeLink;
    if (link == null || link.isClosed()) {
      link =
          new WriteLink(
              this, openConnection(LinkProtocol.OPEN_WRITES, ReceiptKey.generateSenderId()));
      writeLink = link;
    }
    return link;
  }

  /**
   * Ensures that the request {@code key}, which an earlier primary may have received, can no longer
   * commit, and returns its outcome.
   *
   * @throws LinkException if this primary cannot answer now
   */
  public Receipt readReceipt(ReceiptKey key) {
    return receipts.readReceipt(key);
  }

  /** Returns the time since the primary last answered a heartbeat. */
  public Duration getSilence() {
    return Duration.ofNanos(System.nanoTime() - heartbeat.getLastReplyNanos());
  }

  public void closeIdleConnections() {
    sessionLinks.closeExpiredLinks();
  }

  /** Like PostgreSQL's CancelRequest, this reports no result. */
  void sendCancel(long linkId) {
    try {
      LinkConnection connection = openConnection(LinkProtocol.CANCEL, linkId);
      try {
        connection.socket().setSoTimeout(CONNECT_TIMEOUT_MILLIS);
        connection.reader().skipMessage();
      } catch (EOFException expected) {
        // The agent closes the link once PostgreSQL has received the cancel request.
      } finally {
        closeSocket(connection.socket());
      }
    } catch (IOException | LinkException failure) {
      LOG.debug("shard={} cancel request failed", shardId, failure);
    }
  }

  LinkConnection openConnection(byte linkType, long linkId) {
    return openConnection(linkType, linkId, CONNECT_TIMEOUT_MILLIS);
  }

  LinkConnection openConnection(byte linkType, long linkId, int timeoutMillis) {
    Socket socket = createSocket();
    sockets.add(socket);
    try {
      if (closed) {
        throw new IOException("the node is no longer the primary");
      } else if (linkType != LinkProtocol.OPEN_HEARTBEATS) {
        heartbeat.checkReachable();
      }
      Sockets.configureSocket(socket);
      socket.connect(
          new InetSocketAddress(InetAddress.getAllByName(node.host())[0], node.getDataPort()),
          timeoutMillis);
      socket.setSoTimeout(timeoutMillis);
      SSLSocket tls = startTls(socket);
      MessageWriter writer = new MessageWriter(tls.getOutputStream());
      writer
          .beginMessage(linkType)
          .writeInt(LinkProtocol.VERSION)
          .writeInt(shardId)
          .writeLong(linkId)
          .endMessage();
      writer.flush();
      MessageReader reader = new MessageReader(tls.getInputStream());
      Message reply = reader.readMessage();
      if (reply.type() != LinkProtocol.LINK_ACCEPTED) {
        throw new IOException(LinkException.decode(reply).getMessage());
      }
      PayloadReader payload = reply.openPayload();
      sessionLinks.raiseCapacity(payload.readInt());
      socket.setSoTimeout(0);
      return new LinkConnection(
          linkId,
          socket,
          reader,
          tls.getOutputStream(),
          payload.hasRemaining() && payload.readBoolean());
    } catch (IOException failure) {
      closeSocket(socket);
      throw createFailure(LinkException.Kind.ABORTED, failure);
    }
  }

  private Socket createSocket() {
    try {
      return new PolledSocket();
    } catch (IOException failure) {
      throw createFailure(LinkException.Kind.ABORTED, failure);
    }
  }

  private SSLSocket startTls(Socket socket) throws IOException {
    SSLSocket tls =
        (SSLSocket)
            sslContext
                .getSocketFactory()
                .createSocket(socket, node.name(), node.getDataPort(), true);
    var parameters = tls.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    tls.setSSLParameters(parameters);
    tls.startHandshake();
    return tls;
  }

  LinkException createFailure(LinkException.Kind kind, IOException cause) {
    // After a restart of the agent, every pooled connection is broken too.
    sessionLinks.closeIdleLinks();
    return new LinkException(
        kind,
        "connection to shard %d on node %s failed: %s"
            .formatted(shardId, node.name(), cause.getMessage()),
        heartbeat.getLastReplyNanos());
  }

  void releaseSessionLink(SessionLinkPool.Lease lease, boolean reusable) {
    sessionLinks.releaseLink(lease, reusable);
  }

  void closeSocket(Socket socket) {
    sockets.remove(socket);
    Sockets.closeQuietly(socket);
  }

  void closeSockets() {
    sockets.forEach(this::closeSocket);
  }

  /**
   * Closes the link in the background. A primary that answers can first refuse the requests in
   * flight.
   */
  public void closeAfterReplies() {
    long startNanos = System.nanoTime();
    heartbeat.requestReply();
    Thread.startVirtualThread(
        () -> {
          try {
            Thread.sleep(DEPOSED_REPLY_TIMEOUT);
            if (heartbeat.getLastReplyNanos() - startNanos > 0) {
              Thread.sleep(DEPOSED_GRACE);
            }
          } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
          }
          close();
        });
  }

  @Override
  public void close() {
    closed = true;
    heartbeat.close();
    sessionLinks.close();
    closeSockets();
  }
}
