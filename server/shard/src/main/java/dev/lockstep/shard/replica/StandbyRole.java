package dev.lockstep.shard.replica;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.failover.ReplicaState;
import dev.lockstep.core.failover.ReplicaStatus;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.core.model.WalPosition;
import dev.lockstep.postgres.server.CorruptDataException;
import dev.lockstep.postgres.server.DataRebuilder;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps the local server streaming from the primary, after a rewind or a clone if it needs one. */
final class StandbyRole extends ReplicaRole {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(60);
  private static final long CATCH_UP_POLL_MILLIS = 100;
  private static final long POLL_MILLIS = 1_000;
  private static final int MAX_FAILED_STARTS = 3;

  private final String primary;
  private volatile ReplicaState state = ReplicaState.DISCONNECTED;
  private volatile boolean caughtUp;
  private volatile @Nullable WalPosition replayedPosition;
  private volatile @Nullable Long lastMessageNanos;
  private boolean detached;
  private @Nullable WalPosition position;
  private int failedStartCount;

  StandbyRole(
      ReplicaEnvironment environment,
      ShardPlacement placement,
      String primary,
      boolean wasCaughtUp) {
    super(environment, placement);
    this.primary = primary;
    this.caughtUp = wasCaughtUp;
  }

  @Override
  void runAttempt() throws IOException, InterruptedException {
    state = ReplicaState.DISCONNECTED;
    if (!detached) {
      position = StandbyDetacher.detachServer(environment);
      detached = true;
    }
    // PostgreSQL would let a diverged standby acknowledge LSNs that it holds other records for, so
    // the primary checks the position before the standby connects.
    StandbyPlan plan = requestPlan(failedStartCount < MAX_FAILED_STARTS ? position : null);
    if (position != null
        && !server.isRunning()
        && !server.readSystemIdentifier().equals(plan.systemIdentifier())) {
      throw new IOException(
          server.getDataDirectory()
              + " is not a copy of the primary's database; move it away to rebuild this replica");
    }
    if (plan.action() == StandbyPlan.Action.REWIND) {
      // An outage of the port is no failed rewind, because a clone would fail too.
      plan.source().checkReachable();
    }
    detached = false;
    if (plan.action() == StandbyPlan.Action.REWIND && server.isRunning()) {
      server.stopImmediately();
      throw new IOException(
          "stopped the standby, whose WAL may diverge only by an incomplete record");
    }
    setProblem(null);
    try {
      attachServer(plan);
      monitorServer(plan);
    } finally {
      caughtUp = caughtUp && server.isRunning();
    }
  }

  private StandbyPlan requestPlan(@Nullable WalPosition from) {
    return environment
        .cluster()
        .prepareStandby(
            primary,
            new StandbyRequest(
                placement.shardId(), placement.term(), environment.nodeName(), from));
  }

  private void attachServer(StandbyPlan plan) throws IOException {
    Map<String, String> settings = environment.tuning().settings();
    logEvent(
        "joining %s by %s from %s"
            .formatted(primary, plan.action(), Objects.requireNonNullElse(position, "no data")));
    if (plan.action() != StandbyPlan.Action.FOLLOW) {
      rebuildData(plan);
      server.startStandby(settings, plan.source(), placement.term());
    } else if (server.isRunning()) {
      if (plan.fork() != null) {
        server.getWalDirectory().installFork(plan.fork());
      }
      server.reconfigure(settings, plan.source());
    } else {
      restartServer(plan, requireNonNull(position));
    }
  }

  /** Only a start that reads the data counts toward a clone, which cures no other failure. */
  private void restartServer(StandbyPlan plan, WalPosition end) throws IOException {
    if (end.term() < placement.term()) {
      server.getWalDirectory().discardIncompleteRecord(end);
    }
    try {
      server.startStandby(environment.tuning().settings(), plan.source(), end.term());
      failedStartCount++;
    } catch (CorruptDataException | NoSuchFileException failure) {
      failedStartCount++;
      throw failure;
    }
  }

  private void rebuildData(StandbyPlan plan) throws IOException {
    state = ReplicaState.REBUILDING;
    caughtUp = false;
    environment.fingerprint().invalidateFingerprint();
    server.stopImmediately();
    DataRebuilder rebuilder = server.getRebuilder();
    if (plan.action() == StandbyPlan.Action.REWIND) {
      // A failure that leaves no data leads to a clone at once.
      failedStartCount++;
      rebuilder.rewindData(
          plan.source(), requireNonNull(position).term(), environment.tuning().settings());
    } else {
      if (!server.hasData() || (plan.hasOtherStandby() && !rebuilder.hasSpaceForClone())) {
        rebuilder.discardData();
      }
      rebuilder.cloneData(plan.source());
    }
    failedStartCount = 0;
    position =
        server.hasData()
            ? server.getWalDirectory().scanEndPosition()
            : new WalPosition(placement.term(), plan.flushedLsn());
  }

  /** Returns only by an exception: when the server needs a restart or a rebuild. */
  private void monitorServer(StandbyPlan plan) throws IOException, InterruptedException {
    try (AdminSession session = new AdminSession(server, QUERY_TIMEOUT)) {
      long progressNanos = System.nanoTime();
      long replayedLsn = 0;
      Set<String> startupTitles = new HashSet<>();
      ConnectionProbe connectionProbe = new ConnectionProbe(server);
      while (server.isRunning()) {
        Optional<String> restartReason = connectionProbe.pollRestartReason();
        if (restartReason.isPresent()) {
          server.stopImmediately();
          throw new IOException(restartReason.get());
        }
        sleepUnlessStopped(
            state == ReplicaState.STREAMING && caughtUp ? POLL_MILLIS : CATCH_UP_POLL_MILLIS);
        if (!server.hasData() && server.getRebuilder().completeRewind()) {
          server.reconfigure(environment.tuning().settings(), plan.source());
        }
        long observedLsn = observeServer(session, plan);
        if (state == ReplicaState.STREAMING || observedLsn > replayedLsn) {
          replayedLsn = observedLsn;
          progressNanos = System.nanoTime();
        } else if (System.nanoTime() - progressNanos > TimeUnit.MILLISECONDS.toNanos(POLL_MILLIS)) {
          // Neither an unreachable primary nor a long crash recovery is cured by a restart.
          if (!confirmWalAvailable(plan) || isRecovering(plan, startupTitles)) {
            progressNanos = System.nanoTime();
          } else if (System.nanoTime() - progressNanos > PROGRESS_TIMEOUT.toNanos()) {
            server.stopImmediately();
            throw new IOException("received no WAL for " + PROGRESS_TIMEOUT.toSeconds() + " s");
          }
          sleepUnlessStopped(POLL_MILLIS);
        }
      }
    }
    throw new IOException("the standby's PostgreSQL exited; see postgres.log");
  }

  /**
   * A rewound server waits forever for WAL that neither it nor the primary has. It accepts no
   * connection then, so only the title of its recovery process shows progress. Once stopped, it
   * counts as having no data and is cloned.
   */
  private boolean isRecovering(StandbyPlan plan, Set<String> startupTitles) {
    return state == ReplicaState.REBUILDING
        && (plan.action() != StandbyPlan.Action.REWIND
            || startupTitles.add(server.readStartupTitle()));
  }

  /** Updates the state from the server and returns its replayed LSN, or zero if it is unknown. */
  private long observeServer(AdminSession session, StandbyPlan plan) throws IOException {
    try {
      RecoveryProgress progress = RecoveryProgress.readProgress(session);
      boolean streaming =
          progress.streaming()
              && plan.source().slotName().equals(progress.slotName())
              && server.hasData();
      if (streaming && progress.replayedLsn() >= plan.flushedLsn()) {
        if (!environment.fingerprint().isVerified()) {
          environment.fingerprint().storeFingerprint();
        }
        caughtUp = true;
        replayedPosition = new WalPosition(placement.term(), progress.replayedLsn());
        failedStartCount = 0;
        setProblem(null);
      } else if (!streaming && progress.receivedLsn() > 0) {
        position = server.getWalDirectory().resolvePosition(progress.getEndLsn()).orElse(position);
      }
      lastMessageNanos =
          streaming
              ? System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(progress.silenceMillis())
              : null;
      state = streaming ? ReplicaState.STREAMING : ReplicaState.DISCONNECTED;
      return progress.replayedLsn();
    } catch (SQLException failure) {
      state = AdminSession.isStartingUp(failure) ? ReplicaState.REBUILDING : ReplicaState.STARTING;
      return 0;
    }
  }

  /** Returns whether the primary is reachable; throws if it no longer has the WAL or the slot. */
  private boolean confirmWalAvailable(StandbyPlan current) throws IOException {
    StandbyPlan plan;
    try {
      plan = requestPlan(position);
    } catch (RuntimeException failure) {
      setProblem(failure.getMessage());
      return false;
    }
    if (plan.action() != StandbyPlan.Action.FOLLOW) {
      throw new IOException(primary + " no longer has the WAL at " + position);
    } else if (!plan.source().equals(current.source())) {
      throw new IOException(primary + " has assigned the slot " + plan.source().slotName());
    }
    return true;
  }

  @Override
  boolean isCaughtUp() {
    return caughtUp && server.isRunning();
  }

  @Override
  ReplicaStatus getStatus() {
    ReplicaStatus status =
        environment.createStatus(
            placement.term(), state, replayedPosition, isCaughtUp(), 0, 0, getProblem());
    Long receivedNanos = lastMessageNanos;
    return receivedNanos == null
        ? status
        : status.withWalSilence(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - receivedNanos));
  }
}
