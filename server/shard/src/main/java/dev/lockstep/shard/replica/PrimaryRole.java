package dev.lockstep.shard.replica;

import dev.lockstep.core.failover.ReplicaState;
import dev.lockstep.core.failover.ReplicaStatus;
import dev.lockstep.core.metadata.PlacementCommand;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.core.model.WalPosition;
import dev.lockstep.postgres.server.PostgresRole;
import dev.lockstep.postgres.table.AdvisoryLocks;
import dev.lockstep.postgres.table.ClientRoles;
import dev.lockstep.shard.primary.PrimaryContext;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Serves as the primary of one term. A replicated shard's server runs at most once per term: after
 * any exit the replica resigns, and the next election compares its disk with the others.
 */
final class PrimaryRole extends ReplicaRole {
  private static final long HEALTH_CHECK_MILLIS = 250;
  private static final int HEALTH_CHECKS_PER_HEARTBEAT = 2;
  private static final int HEALTH_CHECKS_PER_IDLE_QUERY = 4;
  private static final long LEASE_POLL_MILLIS = 20;
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofMillis(500);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(1);

  private final boolean elected;
  private final long termObservedNanos;
  private final AdminSession session;
  private final ConnectionProbe connectionProbe;
  private final Switchover switchover;
  private final StandbyNames standbyNames;
  private volatile ReplicaState state = ReplicaState.PROMOTING;
  private volatile @Nullable ReplicationMonitor monitor;
  private volatile @Nullable StandbyRegistry standbys;

  private volatile boolean promotionFailed;

  /**
   * Creates the role without starting it.
   *
   * @param elected whether this process reported the position that won the term's election
   * @param termObservedNanos a time after which no earlier primary can have renewed its lease
   */
  PrimaryRole(
      ReplicaEnvironment environment,
      ShardPlacement placement,
      boolean elected,
      long termObservedNanos) {
    super(environment, placement);
    this.elected = elected;
    this.termObservedNanos = termObservedNanos;
    this.session = new AdminSession(server, Duration.ZERO);
    this.connectionProbe = new ConnectionProbe(server);
    this.switchover = new Switchover(environment, placement.listStandbys().size());
    this.standbyNames = new StandbyNames(environment.cluster(), placement);
  }

  @Override
  void runAttempt() throws Exception {
    try {
      serveTerm();
      setProblem("a planned switchover");
    } catch (Exception failure) {
      if (!elected && (state == ReplicaState.PROMOTING || !hasStandbys())) {
        state = ReplicaState.PROMOTING;
        throw failure;
      }
      setProblem(failure.getMessage());
    }
    state = ReplicaState.RESIGNED;
  }

  private void serveTerm() throws Exception {
    AutoCloseable services = () -> {};
    try (session;
        PrivilegeMigration migration = new PrivilegeMigration(environment)) {
      // The metadata's answers about the leases arrive during the promotion.
      EarlierLeases leases =
          elected ? new EarlierLeases(environment.cluster(), placement, termObservedNanos) : null;
      startServer();
      environment.fingerprint().storeFingerprint();
      session.assignPasswords();
      ReplicationMonitor replication = new ReplicationMonitor(environment, placement);
      monitor = replication;
      standbys = new StandbyRegistry(environment, placement, standbyNames, session, replication);
      CommitQuorum quorum = new CommitQuorum(environment, placement, standbyNames, replication);
      recordFirstCommit(replication, quorum);
      if (leases != null) {
        logEvent("replicated the first commit");
        awaitEarlierLeases(leases);
      }
      services = startServices(replication, migration);
      migration.start();
      state = ReplicaState.PRIMARY;
      setProblem(null);
      logEvent("serving as the primary");
      monitorServer(replication, quorum);
      environment.lifecycle().stopCommits(placement.shardId());
    } finally {
      standbys = null;
      stopServing(services);
    }
  }

  private void startServer() throws IOException, SQLException, InterruptedException {
    PrimaryStarter starter = new PrimaryStarter(environment, placement, standbyNames);
    if (elected) {
      try {
        starter.promoteServer(session);
      } catch (IOException failure) {
        promotionFailed = !server.isRunning();
        throw failure;
      }
      logEvent("promoted from " + placement.electedPosition());
      return;
    }
    ShardPlacement current = environment.cluster().readPlacement(placement.shardId());
    if (!current.isInitialized()) {
      starter.bootstrapServer(session);
    } else if (!hasStandbys()) {
      starter.restartOnlyCopy(current.replicatedPosition());
    } else {
      setProblem("it restarted");
      state = ReplicaState.RESIGNED;
      throw new IOException(getProblem());
    }
  }

  /**
   * Replicates a commit of this term, which makes all inherited commits durable, and records it.
   */
  private void recordFirstCommit(ReplicationMonitor replication, CommitQuorum quorum)
      throws IOException, InterruptedException {
    while (!replication.confirmReplication(CONFIRMATION_TIMEOUT)) {
      checkServer();
      try {
        quorum.applySlotNames(session);
      } catch (SQLException failure) {
        logEvent("cannot drop the slot of a replaced host: " + failure.getMessage());
      }
      sleepUnlessStopped(LEASE_POLL_MILLIS);
    }
    WalPosition position = new WalPosition(placement.term(), replication.getLastHeartbeat().lsn());
    var record =
        new PlacementCommand.ReplicatedPosition(
            placement.shardId(), environment.nodeName(), position);
    retryWhileRunning(
        () -> {
          environment
              .cluster()
              .executeCommand(new PlacementCommand.RecordPositions(List.of(record)));
          // A later election relies on the metadata naming the last primary that served.
          ShardPlacement current = environment.cluster().readPlacement(placement.shardId());
          if (current.term() != placement.term()) {
            throw new IOException("term " + current.term() + " has started");
          }
          return current;
        });
  }

  private void awaitEarlierLeases(EarlierLeases leases) throws InterruptedException {
    while (!leases.haveEnded()) {
      sleepUnlessStopped(LEASE_POLL_MILLIS);
    }
  }

  private AutoCloseable startServices(ReplicationMonitor replication, PrivilegeMigration migration)
      throws IOException, InterruptedException {
    PrimaryContext context =
        new PrimaryContext(
            placement.shardId(),
            placement.term(),
            server.getLogin(PostgresRole.AGENT),
            ClientRoles.getLogins(server.getLogin(PostgresRole.APPLICATION)),
            server.getLogin(PostgresRole.ADMIN),
            server.getDataDirectory(),
            replication);
    return retryWhileRunning(
        () -> {
          ClientRoles.installRoles(server.getLogin(PostgresRole.ADMIN));
          AdvisoryLocks.restrictLocks(server.getLogin(PostgresRole.ADMIN), placement.shardId());
          migration.attemptRepairs();
          return environment.lifecycle().start(context);
        });
  }

  private <T> T retryWhileRunning(Callable<T> action) throws IOException, InterruptedException {
    while (true) {
      try {
        return action.call();
      } catch (Exception failure) {
        setProblem("cannot start serving: " + failure);
        sleepUnlessStopped(HEALTH_CHECK_MILLIS);
        checkServer();
      }
    }
  }

  private void monitorServer(ReplicationMonitor replication, CommitQuorum quorum)
      throws IOException, InterruptedException {
    for (long checkCount = 0; !switchover.isDue(); checkCount++) {
      replication.checkNoFailoverRequested();
      if (checkCount % HEALTH_CHECKS_PER_IDLE_QUERY != 0
          && server.isRunning()
          && environment.lifecycle().isIdle(placement.shardId())) {
        sleepUnlessStopped(HEALTH_CHECK_MILLIS);
        continue;
      }
      boolean hasNewCommits = checkServer() > replication.getLastHeartbeat().oldestRunningXid() + 1;
      if ((hasNewCommits || replication.getCommitDelayMillis() > 0)
          && checkCount % HEALTH_CHECKS_PER_HEARTBEAT == 0) {
        replication.requestHeartbeat();
      }
      try {
        quorum.updateQuorum(session);
        setProblem(null);
      } catch (IOException | SQLException failure) {
        setProblem("cannot update the commit quorum: " + failure.getMessage());
      }
      sleepUnlessStopped(HEALTH_CHECK_MILLIS);
    }
  }

  /**
   * Throws if the server needs a restart. Returns the next transaction id, or zero if it is
   * unknown.
   */
  private long checkServer() throws IOException {
    if (!server.isRunning()) {
      throw new IOException("its PostgreSQL exited");
    }
    Optional<String> restartReason = connectionProbe.pollRestartReason();
    if (restartReason.isPresent()) {
      throw new IOException(restartReason.get());
    }
    try {
      // age() counts transactions that have not ended, such as a commit that waits for a standby.
      return session.queryOne(
          """
          SELECT xmax::text::bigint + age(xmax::xid)
          FROM pg_snapshot_xmax(pg_current_snapshot()) xmax
          """,
          row -> row.getLong(1));
    } catch (SQLException failure) {
      return 0;
    }
  }

  /** Runs on another thread, so that the interrupt which stops the role cannot cut it short. */
  private void stopServing(AutoCloseable services) {
    CompletableFuture.runAsync(
            () -> {
              Thread closer = Thread.startVirtualThread(() -> closeAndReport(services));
              ReplicationMonitor replication = monitor;
              closeAndReport(
                  () -> {
                    if (switchover.isDue() && closer.join(DRAIN_TIMEOUT) && replication != null) {
                      // Lets the standbys receive all WAL, so that this replica needs no rewind.
                      replication.confirmReplication(CONFIRMATION_TIMEOUT);
                    }
                  });
              // Stopping the server ends the commits that wait for a standby, on which the closer
              // may block.
              closeAndReport(server::stopImmediately);
              if (replication != null) {
                replication.close();
              }
              monitor = null;
              closeAndReport(closer::join);
            },
            Thread::startVirtualThread)
        .join();
  }

  private void closeAndReport(AutoCloseable resource) {
    try {
      resource.close();
    } catch (Exception failure) {
      logEvent("cannot stop serving cleanly: " + failure);
    }
  }

  /** Returns whether the server exited before its promotion was complete. */
  boolean hasPromotionFailed() {
    return promotionFailed;
  }

  void requestResignation(boolean isUrgent) {
    switchover.handleRequest(isUrgent);
  }

  Optional<StandbyRegistry> findStandbyRegistry() {
    return Optional.ofNullable(standbys);
  }

  @Override
  boolean isCaughtUp() {
    return false;
  }

  @Override
  ReplicaStatus getStatus() {
    ReplicationMonitor replication = monitor;
    return environment.createStatus(
        placement.term(),
        state,
        replication == null
            ? null
            : new WalPosition(placement.term(), replication.getLastHeartbeat().lsn()),
        state == ReplicaState.PRIMARY,
        session.getDelayMillis(),
        replication == null ? 0 : replication.getCommitDelayMillis(),
        getProblem());
  }

  private boolean hasStandbys() {
    return placement.replicas().size() > 1;
  }
}
