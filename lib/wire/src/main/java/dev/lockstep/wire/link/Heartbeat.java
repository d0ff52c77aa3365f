package dev.lockstep.wire.link;

import dev.lockstep.common.PeriodicTask;
import dev.lockstep.wire.MessageWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Failure detection between a gateway and a primary, on a connection that no statement can block.
 * TCP keepalives do not suffice, because the kernel of a paused process answers them. Each
 * heartbeat tells the agent which session links are in use, and the agent replies. After {@link
 * #SILENCE_TIMEOUT} without a reply, all requests fail until the next reply: a shard that has lost
 * all its replicas has no failover that would end them. Thread-safe.
 */
final class Heartbeat implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Heartbeat.class);
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(20);

  private final ShardLink link;
  private final Set<Long> linkIds = ConcurrentHashMap.newKeySet();
  private final PeriodicTask task;
  private volatile long lastReplyNanos = System.nanoTime();

  /** Null unless {@link #SILENCE_TIMEOUT} has elapsed. */
  private volatile @Nullable String outageReason;

  // Used only by the task's thread.
  private @Nullable LinkConnection connection;
  private boolean awaitingReply;
  private long replyDeadlineNanos;

  Heartbeat(ShardLink link) {
    this.link = link;
    task =
        new PeriodicTask(
            "shard=" + link.getShardId() + " heartbeat",
            LinkProtocol.HEARTBEAT_INTERVAL,
            this::probeAgent);
  }

  void start() {
    task.start();
  }

  void requestReply() {
    task.trigger();
  }

  void addLink(long linkId) {
    linkIds.add(linkId);
  }

  void removeLink(long linkId) {
    linkIds.remove(linkId);
  }

  long getLastReplyNanos() {
    return lastReplyNanos;
  }

  /** Throws during an outage, so that the caller does not wait for a connect timeout. */
  void checkReachable() throws IOException {
    String reason = outageReason;
    if (reason != null) {
      throw new IOException(reason);
    }
  }

  private void probeAgent() {
    if (!awaitingReply) {
      // Counted from a request, so that a pause of this process is not the agent's silence.
      replyDeadlineNanos = System.nanoTime() + SILENCE_TIMEOUT.toNanos();
      awaitingReply = true;
    }
    try {
      exchangeHeartbeat(getAttemptTimeoutMillis());
      lastReplyNanos = System.nanoTime();
      awaitingReply = false;
      outageReason = null;
    } catch (LinkException failure) {
      LOG.debug("shard={} heartbeat failed", link.getShardId(), failure);
      if (System.nanoTime() - replyDeadlineNanos >= 0) {
        recordOutage(failure);
      }
    }
  }

  private int getAttemptTimeoutMillis() {
    long remainingMillis = Math.ceilDiv(replyDeadlineNanos - System.nanoTime(), 1_000_000);
    return remainingMillis > 0 && remainingMillis < ShardLink.CONNECT_TIMEOUT_MILLIS
        ? (int) remainingMillis
        : ShardLink.CONNECT_TIMEOUT_MILLIS;
  }

  private void exchangeHeartbeat(int timeoutMillis) {
    LinkConnection current =
        connection == null
            ? link.openConnection(LinkProtocol.OPEN_HEARTBEATS, 0, timeoutMillis)
            : connection;
    MessageWriter writer = new MessageWriter(current.output());
    linkIds.forEach(
        linkId -> writer.beginMessage(LinkProtocol.HEARTBEAT).writeLong(linkId).endMessage());
    writer.writeEmptyMessage(LinkProtocol.PING);
    try {
      writer.flush();
      current.socket().setSoTimeout(timeoutMillis);
      current.reader().skipMessage();
      connection = current;
    } catch (IOException failure) {
      link.closeSocket(current.socket());
      connection = null;
      throw link.createFailure(LinkException.Kind.ABORTED, failure);
    }
  }

  private void recordOutage(LinkException failure) {
    boolean isNew = outageReason == null;
    outageReason =
        "no heartbeat reply for %d s (%s)"
            .formatted(SILENCE_TIMEOUT.toSeconds(), failure.getMessage());
    if (isNew) {
      LOG.warn("shard={} closing all links: {}", link.getShardId(), outageReason);
      link.closeSockets();
    }
  }

  @Override
  public void close() {
    task.close();
  }
}
