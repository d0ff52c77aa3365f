package dev.lockstep.shard.replica;

import dev.lockstep.client.ReplicaMethods.OfflineExport;
import dev.lockstep.core.failover.Election;
import dev.lockstep.core.failover.ReplicaProbe;
import dev.lockstep.core.failover.ReplicaState;
import dev.lockstep.core.failover.ReplicaStatus;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.postgres.server.PostgresServer;
import dev.lockstep.rpc.RequestDeclinedException;
import java.io.IOException;
import java.math.BigInteger;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Supervises one local copy of a shard: runs the role that the newest known placement assigns.
 *
 * <p>A replica keeps no state beside its data. Its promise not to follow an earlier term survives a
 * restart because it stops any leftover server and reads the metadata before it starts another.
 * Thread-safe.
 */
public final class ShardReplica implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ShardReplica.class);
  private static final long REFRESH_MILLIS = 3_000;
  private static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(10);
  private static final long RETRY_MILLIS = 200;

  private final ReplicaEnvironment environment;
  private final BlockingQueue<ShardPlacement> placements = new LinkedBlockingQueue<>();
  private final Thread supervisor = Thread.ofVirtual().unstarted(this::superviseRoles);
  private final Thread refresher = Thread.ofVirtual().unstarted(this::refreshPlacements);
  private final ReentrantLock roleLock = new ReentrantLock();
  private long termObservedNanos;
  private volatile String loadedRevocations = "";
  private @Nullable ShardPlacement newestPlacement;
  private volatile boolean recentlyProbed;
  private volatile @Nullable ReplicaRole role;

  private ShardReplica(ReplicaEnvironment environment) {
    this.environment = environment;
  }

  /** Stops a server that an earlier process left running, and starts supervision. */
  public static ShardReplica start(ReplicaEnvironment environment) throws IOException {
    environment.server().deleteCopy();
    environment.server().stopImmediately();
    ShardReplica replica = new ShardReplica(environment);
    replica.supervisor.start();
    replica.refresher.start();
    return replica;
  }

  /** Applies the parts of {@code probe} that concern this shard and returns the current status. */
  public ReplicaStatus handleProbe(ReplicaProbe probe) {
    for (ShardPlacement placement : probe.placements()) {
      // A delayed probe may be older than a promise from before a restart, so the first placement
      // must come from the metadata.
      if (placement.shardId() == environment.shardId() && role != null) {
        recentlyProbed = true;
        offerPlacement(placement);
        if (probe.resigningShardIds().contains(placement.shardId())
            && role instanceof PrimaryRole primary
            && primary.placement.term() == placement.term()) {
          primary.requestResignation(probe.slowness() != null && probe.slowness().handsOver());
        }
      }
    }
    return getStatus();
  }

  public ReplicaStatus getStatus() {
    ReplicaRole current = role;
    return current != null
        ? current.getStatus()
        : environment.createStatus(
            0, ReplicaState.STARTING, null, false, 0, 0, "waiting for the metadata");
  }

  public PostgresServer getServer() {
    return environment.server();
  }

  boolean isIdlePrimary() {
    return environment.lifecycle().isIdle(environment.shardId());
  }

  boolean isReplaceablePrimary() {
    return role instanceof PrimaryRole primary && !primary.placement.listStandbys().isEmpty();
  }

  /** Applies the node's current PostgreSQL passwords. A later primary assigns them by itself. */
  void applyPasswords() throws IOException, SQLException {
    environment.server().storeReplicationPassword();
    if (role instanceof PrimaryRole) {
      try (AdminSession session = new AdminSession(environment.server(), ADMIN_TIMEOUT)) {
        session.assignPasswords();
      }
    }
  }

  /**
   * Makes the server refuse the logins that {@code pem} revokes. A later call repeats a failure.
   */
  void loadRevocations(String pem) {
    if (pem.equals(loadedRevocations)) {
      return;
    }
    try (AdminSession session = new AdminSession(environment.server(), ADMIN_TIMEOUT)) {
      environment.server().installRevocations(pem);
      session.execute("SELECT pg_reload_conf()");
      loadedRevocations = pem;
    } catch (IOException | SQLException failure) {
      LOG.debug("shard={} cannot load the revocations", environment.shardId(), failure);
    }
  }

  /** Ends the server's sessions whose client certificate has one of {@code serialNumbers}. */
  void terminateSessions(Set<String> serialNumbers) {
    String[] decimals =
        serialNumbers.stream()
            .map(hex -> new BigInteger(hex, 16).toString())
            .toArray(String[]::new);
    try (AdminSession session = new AdminSession(environment.server(), ADMIN_TIMEOUT)) {
      int sessionCount =
          session.queryOne(
              """
              SELECT count(pg_terminate_backend(pid)) FROM pg_stat_ssl
              WHERE client_serial::text = ANY (?)
              """,
              row -> row.getInt(1),
              (Object) decimals);
      if (sessionCount > 0) {
        LOG.warn(
            "shard={} ended {} sessions of revoked certificates",
            environment.shardId(),
            sessionCount);
      }
    } catch (SQLException failure) {
      LOG.debug("shard={} cannot list its sessions", environment.shardId(), failure);
    }
  }

  /** Answers a standby, if this replica is the running primary of the requested term. */
  public StandbyPlan prepareStandby(StandbyRequest request) throws IOException, SQLException {
    Optional<StandbyRegistry> registry =
        role instanceof PrimaryRole primary && primary.placement.term() == request.term()
            ? primary.findStandbyRegistry()
            : Optional.empty();
    return registry
        .orElseThrow(
            () ->
                new RequestDeclinedException(
                    "the primary of term " + request.term() + " is not running"))
        .prepareStandby(request);
  }

  /**
   * Suspends the role to read the stored metadata. The replica then continues as after a restart.
   */
  public OfflineExport exportOffline() throws IOException, InterruptedException {
    roleLock.lockInterruptibly();
    try {
      ReplicaRole suspended = role;
      if (suspended != null) {
        suspended.stop();
      }
      role = null;
      requeueNewestPlacement();
      return OfflineExporter.exportReplica(environment);
    } finally {
      roleLock.unlock();
    }
  }

  private synchronized void requeueNewestPlacement() {
    if (newestPlacement != null && placements.isEmpty()) {
      placements.add(newestPlacement);
    }
  }

  private synchronized void offerPlacement(ShardPlacement placement) {
    if (newestPlacement == null || placement.isNewerThan(newestPlacement)) {
      newestPlacement = placement;
      placements.add(placement);
    }
  }

  /** Reads the placement at startup and whenever no coordinator delivers it. */
  private void refreshPlacements() {
    boolean waitLogged = false;
    try {
      while (true) {
        long delayMillis = REFRESH_MILLIS;
        try {
          if (!recentlyProbed) {
            offerPlacement(environment.cluster().readPlacement(environment.shardId()));
          }
          recentlyProbed = false;
          environment.server().rotateLog();
        } catch (IOException | RuntimeException failure) {
          if (role == null && !waitLogged) {
            waitLogged = true;
            LOG.info(
                "shard={} waiting for the metadata: {}",
                environment.shardId(),
                failure.getMessage());
          }
          LOG.debug("shard={} cannot refresh its placement", environment.shardId(), failure);
          delayMillis = RETRY_MILLIS;
        }
        Thread.sleep(delayMillis);
      }
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
    }
  }

  private void superviseRoles() {
    try {
      while (true) {
        switchRole(placements.take());
      }
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
    }
  }

  private void switchRole(ShardPlacement placement) throws InterruptedException {
    roleLock.lockInterruptibly();
    try {
      ReplicaRole previous = role;
      if (previous == null || previous.placement.term() != placement.term()) {
        termObservedNanos = System.nanoTime();
      }
      long commitDelayMillis = getStatus().commitDelayMillis();
      if (previous != null) {
        previous.stop();
      }
      ReplicaRole next = createRole(placement, previous, commitDelayMillis);
      next.start();
      role = next;
    } finally {
      roleLock.unlock();
    }
  }

  private ReplicaRole createRole(
      ShardPlacement placement, @Nullable ReplicaRole previous, long commitDelayMillis) {
    boolean caughtUp = previous != null && previous.isCaughtUp();
    String primary = placement.primary();
    if (primary == null) {
      String abstentionReason = null;
      if (previous instanceof PrimaryRole former && former.hasPromotionFailed()) {
        abstentionReason = "its promotion failed";
      } else if (commitDelayMillis >= Election.ABSTAINING_COMMIT_DELAY_MILLIS) {
        abstentionReason = "its commits did not replicate";
      }
      return new VoterRole(environment, placement, caughtUp, abstentionReason);
    }
    if (!primary.equals(environment.nodeName())) {
      return new StandbyRole(environment, placement, primary, caughtUp);
    }
    boolean elected =
        previous instanceof VoterRole
            && previous.placement.term() == placement.term()
            && placement.electedPosition().equals(previous.getStatus().position());
    return new PrimaryRole(environment, placement, elected, termObservedNanos);
  }

  /** Stops the role and the server. */
  @Override
  public void close() throws IOException {
    refresher.interrupt();
    supervisor.interrupt();
    try {
      supervisor.join();
      environment.lifecycle().stopCommits(environment.shardId());
      ReplicaRole current = role;
      if (current != null) {
        current.stop();
      }
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
    }
    environment.server().close();
  }
}
