package dev.lockstep.wire.link;

import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's session links to one primary. Clients beyond the shard's session capacity queue here,
 * because a link that only waited in the agent would cost both processes a TLS handshake and its
 * buffers. A client that already has a session does not queue, so no wait forms a cycle.
 * Thread-safe.
 */
final class SessionLinkPool implements AutoCloseable {
  private static final Duration ADMISSION_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration HANDSHAKE_WAIT_TIMEOUT =
      Duration.ofMillis(ShardLink.CONNECT_TIMEOUT_MILLIS);
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

  /** Applies unless the agent reports a higher capacity. */
  private static final int DEFAULT_CAPACITY = 150;

  private static final int DESCRIBE_CAPACITY = 4;

  /** The exclusive use of a link. It holds a permit of {@code admission}, unless that is null. */
  record Lease(LinkConnection connection, @Nullable Semaphore admission) {}

  private record IdleLink(LinkConnection connection, long releaseNanos) {}

  private final ShardLink link;
  private final SessionLinkBudget budget;
  private final Heartbeat heartbeat;
  private final Deque<IdleLink> idleLinks = new LinkedBlockingDeque<>();
  private final AtomicInteger capacity = new AtomicInteger(DEFAULT_CAPACITY);
  private final Semaphore admissions = new Semaphore(DEFAULT_CAPACITY, true);
  private final Semaphore describeAdmissions = new Semaphore(DESCRIBE_CAPACITY, true);
  private final HandshakeQueue handshakes = new HandshakeQueue();
  private final LoadShedder shedder;
  private volatile boolean closed;

  SessionLinkPool(ShardLink link, SessionLinkBudget budget, Heartbeat heartbeat) {
    this.link = link;
    this.budget = budget;
    this.heartbeat = heartbeat;
    this.shedder =
        new LoadShedder("the gateway's queue for the sessions of shard " + link.getShardId());
    budget.addPool(this);
  }

  Lease acquireLink(boolean requiresAdmission) {
    if (requiresAdmission) {
      awaitAdmission();
    }
    return createLease(requiresAdmission ? admissions : null);
  }

  /**
   * Returns a link for one describe request, which never waits for the end of a transaction: a
   * client can prepare a statement on the thread that must also send those commits.
   */
  Lease acquireDescribeLink() {
    if (!admissions.hasQueuedThreads() && admissions.tryAcquire()) {
      return createLease(admissions);
    }
    acquirePermit(describeAdmissions);
    return createLease(describeAdmissions);
  }

  private Lease createLease(@Nullable Semaphore admission) {
    try {
      LinkConnection connection = takeOrOpenLink();
      heartbeat.addLink(connection.linkId());
      return new Lease(connection, admission);
    } catch (RuntimeException failure) {
      if (admission != null) {
        admission.release();
      }
      throw failure;
    }
  }

  private void awaitAdmission() {
    if (!shedder.tryAcceptRequest(System.nanoTime())) {
      throw shedder.createRefusal();
    }
    try {
      acquirePermit(admissions);
    } finally {
      shedder.recordDepartures(1, System.nanoTime());
    }
  }

  private void acquirePermit(Semaphore admission) {
    try {
      if (!admission.tryAcquire(ADMISSION_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)) {
        throw new LinkException(
            LinkException.Kind.OVERLOADED,
            "none of the %d sessions of shard %d became available within %d s"
                .formatted(capacity.get(), link.getShardId(), ADMISSION_TIMEOUT.toSeconds()));
      }
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new LinkException(LinkException.Kind.OVERLOADED, "the gateway is stopping");
    }
  }

  void raiseCapacity(int sessionCount) {
    admissions.release(
        Math.max(0, sessionCount - capacity.getAndAccumulate(sessionCount, Math::max)));
  }

  private LinkConnection takeOrOpenLink() {
    LinkConnection connection = pollIdleLink();
    if (connection == null) {
      connection =
          handshakes.takeOrOpen(this::pollIdleLink, this::openLink, HANDSHAKE_WAIT_TIMEOUT);
    }
    if (connection == null) {
      throw new LinkException(
          LinkException.Kind.ABORTED,
          "connection to shard %d failed: its earlier handshakes have not ended"
              .formatted(link.getShardId()),
          heartbeat.getLastReplyNanos());
    }
    return connection;
  }

  private @Nullable LinkConnection pollIdleLink() {
    IdleLink idle = idleLinks.pollFirst();
    return idle == null ? null : idle.connection();
  }

  private LinkConnection openLink() {
    budget.reserveLink();
    try {
      return link.openConnection(
          LinkProtocol.OPEN_SESSION, UUID.randomUUID().getLeastSignificantBits());
    } catch (RuntimeException failure) {
      budget.releaseLink();
      throw failure;
    }
  }

  /** Ends {@code lease}, and pools its link if that is {@code reusable}. */
  void releaseLink(Lease lease, boolean reusable) {
    heartbeat.removeLink(lease.connection().linkId());
    if (reusable) {
      idleLinks.addFirst(new IdleLink(lease.connection(), System.nanoTime()));
    } else {
      closeLink(lease.connection());
    }
    if (closed) {
      closeIdleLinks();
    }
    if (lease.admission() != null) {
      lease.admission().release();
    }
  }

  int getIdleCount() {
    return idleLinks.size();
  }

  void closeOldestLink() {
    IdleLink idle = idleLinks.pollLast();
    if (idle != null) {
      closeLink(idle.connection());
    }
  }

  void closeIdleLinks() {
    while (!idleLinks.isEmpty()) {
      closeOldestLink();
    }
  }

  void closeExpiredLinks() {
    long now = System.nanoTime();
    for (IdleLink idle : List.copyOf(idleLinks)) {
      if (now - idle.releaseNanos() > IDLE_TIMEOUT.toNanos() && idleLinks.remove(idle)) {
        closeLink(idle.connection());
      }
    }
  }

  private void closeLink(LinkConnection connection) {
    link.closeSocket(connection.socket());
    budget.releaseLink();
  }

  @Override
  public void close() {
    closed = true;
    budget.removePool(this);
    closeIdleLinks();
    // Each queued client fails to open a link, passes the permit on, and retries on the new
    // primary.
    admissions.release();
    describeAdmissions.release();
  }
}
