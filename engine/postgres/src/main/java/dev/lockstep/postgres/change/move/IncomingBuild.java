package dev.lockstep.postgres.change.move;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.BuildProgress.PartitionState;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.build.context.BuildFailures;
import dev.lockstep.postgres.change.build.context.LocalRowSource;
import dev.lockstep.postgres.change.build.copy.BlockStream;
import dev.lockstep.postgres.change.build.verify.BlockVerifier;
import dev.lockstep.postgres.change.move.IncomingState.Checkpoint;
import dev.lockstep.postgres.change.move.RemoteReplay.Round;
import dev.lockstep.postgres.change.move.SourcePartition.Capture;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one incoming partition from its checkpoint to READY, and then follows its source. One
 * thread builds; the other methods are thread-safe.
 *
 * <p>A crash or failover of the source can lose commits that the target has read. The partition is
 * then verified again, and copied again if it differs.
 */
final class IncomingBuild {
  private static final Logger LOG = LoggerFactory.getLogger(IncomingBuild.class);
  private static final Duration BUSY_INTERVAL = Duration.ofMillis(50);
  private static final Duration IDLE_INTERVAL = Duration.ofMillis(500);

  /** Leaves the partition to the next drain, and then to the swap. */
  private static final Duration DRAIN_INTERVAL = Duration.ofSeconds(1);

  private static final long BUSY_ROUND_ROW_COUNT = 500;

  /** A handoff lasts about as long as a round. */
  private static final Duration MAX_READY_ROUND_TIME = Duration.ofMillis(400);

  private static final Duration MAX_READY_ROUND_AGE = Duration.ofSeconds(3);
  private static final long ESTIMATED_ROWS_PER_BLOCK = 50;

  /** The source is a standby, has ended an idle transaction, or has ended the change. */
  private static final Set<String> TRANSIENT_SOURCE_STATES =
      Set.of(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          SqlState.IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
          SqlState.UNDEFINED_TABLE,
          "3F000");

  private final IncomingContext context;
  private final ReentrantLock roundLock = new ReentrantLock(true);
  private final AtomicLong copiedBlockCount = new AtomicLong();
  private volatile PartitionPhase phase = PartitionPhase.PENDING;
  private volatile long totalBlockCount;
  private volatile double growthBytesPerSecond;
  private volatile double rowsPerBlock = ESTIMATED_ROWS_PER_BLOCK;
  private volatile long readyUntilNanos = System.nanoTime();
  private volatile long nextRoundNanos = System.nanoTime();

  /** Present while the partition is verified and no round has failed. Guarded by roundLock. */
  private @Nullable RemoteReplay verifiedReplay;

  IncomingBuild(IncomingContext context) {
    this.context = context;
  }

  PartitionState getState() {
    long copiedCount = copiedBlockCount.get();
    return new PartitionState(
        phase,
        (long) (copiedCount * rowsPerBlock),
        (long) (Math.max(copiedCount, totalBlockCount) * rowsPerBlock));
  }

  double getGrowthRate() {
    return phase.compareTo(PartitionPhase.INDEXING) <= 0 ? growthBytesPerSecond : 0;
  }

  boolean isReady() {
    return System.nanoTime() - readyUntilNanos < 0;
  }

  /** Runs until an interrupt or a failure, after which it may be called again. */
  void buildPartition() throws SQLException, InterruptedException {
    Checkpoint checkpoint =
        context
            .connections()
            .callInTransaction(
                Durability.ASYNCHRONOUS,
                connection -> context.state().readCheckpoint(connection, context.getMove()));
    RemoteReplay replay = new RemoteReplay(context, readCapture(), checkpoint);
    try {
      copyAndVerify(replay);
      followSource(replay);
    } catch (SQLException failure) {
      readyUntilNanos = System.nanoTime();
      if (!SqlFailures.isTransient(failure)
          && !TRANSIENT_SOURCE_STATES.contains(SqlFailures.getState(failure))) {
        if (readCapture().getIncarnation().equals(replay.getCheckpoint().incarnation())) {
          throw BuildFailures.addPartitionName(context.getMove().partition().name(), failure);
        }
        context
            .connections()
            .runInTransaction(
                Durability.LOCAL,
                connection -> context.state().resetPartition(connection, context.getMove()));
      }
      // A retry logs its message, which must not contain row values.
      throw SqlFailures.isTransient(failure)
          ? failure
          : new SQLException(
              "SQLSTATE %s in the build of %s".formatted(failure.getSQLState(), context.getTable()),
              SqlState.SERIALIZATION_FAILURE,
              failure);
    }
  }

  private Capture readCapture() throws SQLException, InterruptedException {
    return context
        .source()
        .getPrimary()
        .callWithConnection(
            connection -> {
              Capture capture = context.source().readCapture(connection);
              totalBlockCount = capture.blockCount();
              Jdbc.queryOptional(
                      connection,
                      "SELECT reltuples / relpages FROM pg_class WHERE oid = ?::oid AND relpages >"
                          + " 0 AND reltuples > 0",
                      row -> row.getDouble(1),
                      capture.tables().oid())
                  .ifPresent(density -> rowsPerBlock = density);
              return capture;
            });
  }

  private void copyAndVerify(RemoteReplay replay) throws SQLException, InterruptedException {
    String incarnation = replay.getCapture().getIncarnation();
    if (replay.getCheckpoint().phase() == PartitionPhase.PENDING) {
      context.throttle().getDiskGuard().awaitSpace(totalBlockCount * BlockStream.BLOCK_BYTES);
      replay.commitCheckpoint(
          Durability.ASYNCHRONOUS, _ -> new Checkpoint(PartitionPhase.COPYING, 0, incarnation));
    }
    copiedBlockCount.set(replay.getCheckpoint().startBlock());
    long startNanos = System.nanoTime();
    RemoteCopier copier = new RemoteCopier(context, replay, copiedBlockCount);
    while (replay.getCheckpoint().phase() == PartitionPhase.COPYING) {
      setPhase(PartitionPhase.COPYING);
      long grownBytes =
          (readCapture().blockCount() - replay.getCapture().blockCount()) * BlockStream.BLOCK_BYTES;
      growthBytesPerSecond = grownBytes / Math.max(1, (System.nanoTime() - startNanos) / 1e9);
      if (!copier.tryCopyBlocks()) {
        Thread.sleep(BUSY_INTERVAL);
      }
    }
    if (replay.getCheckpoint().phase() == PartitionPhase.INDEXING) {
      setPhase(PartitionPhase.INDEXING);
      copier.buildIndexes();
    }
    if (!replay.isVerified()) {
      verifyPartition(replay);
      replay.commitCheckpoint(
          Durability.LOCAL,
          _ ->
              new Checkpoint(
                  PartitionPhase.READY, replay.getCheckpoint().startBlock(), incarnation));
    }
  }

  private void verifyPartition(RemoteReplay replay) throws SQLException, InterruptedException {
    setPhase(PartitionPhase.CATCHING_UP);
    MoveTemplate template = context.source().template();
    BlockVerifier.verifyPartition(
        new BlockVerifier.Tables(
            replay.getCapture().tables(),
            context.getTable(),
            template.locator(),
            template.verified(),
            template.rowHash()),
        context.source().rows(),
        new LocalRowSource(context.connections(), context.throttle()),
        new VerificationReplay(replay),
        context.spoolDirectory());
    context.source().rows().closeIdleReaders();
  }

  private final class VerificationReplay implements BlockVerifier.Replay {
    private final RemoteReplay replay;

    VerificationReplay(RemoteReplay replay) {
      this.replay = replay;
    }

    @Override
    public void runCompleteRound(BlockVerifier.SnapshotReader reader)
        throws SQLException, InterruptedException {
      while (true) {
        // Equal rows prove nothing about later inserts unless those are logged or in the tail.
        boolean capturesAll = replay.advanceWatermark() >= replay.getCheckpoint().startBlock();
        Round round =
            replay.runRound(
                _ -> {},
                source -> {
                  if (capturesAll) {
                    reader.readSnapshot(source, replay.getCheckpoint().startBlock());
                  }
                });
        if (capturesAll && round.complete()) {
          setPhase(PartitionPhase.VERIFYING);
          return;
        }
        Thread.sleep(getDelay(round));
      }
    }

    @Override
    public Duration runRound(ChangeConnections.Action logReader)
        throws SQLException, InterruptedException {
      replay.advanceWatermark();
      return getDelay(replay.runRound(logReader, _ -> {}));
    }
  }

  private void followSource(RemoteReplay replay) throws SQLException, InterruptedException {
    roundLock.lockInterruptibly();
    try {
      verifiedReplay = replay;
    } finally {
      roundLock.unlock();
    }
    setPhase(PartitionPhase.READY);
    while (true) {
      long delayNanos = nextRoundNanos - System.nanoTime();
      if (delayNanos > 0) {
        Thread.sleep(Duration.ofNanos(delayNanos));
      } else {
        runVerifiedRound(replay.getCapture().serverRun(), true, IncomingBuild::getDelay);
      }
    }
  }

  /**
   * Makes the partition equal to the server {@code serverRun}, or throws.
   *
   * @param last whether the source has stopped its writers
   */
  void drainSource(String serverRun, boolean last) throws SQLException, InterruptedException {
    nextRoundNanos = System.nanoTime() + DRAIN_INTERVAL.toNanos();
    if (!runVerifiedRound(serverRun, !last, _ -> DRAIN_INTERVAL).complete()) {
      throw new SQLException(
          "the backlog of " + context.getTable() + " is too large for a handoff",
          SqlState.NOT_IN_PREREQUISITE_STATE);
    }
  }

  private Round runVerifiedRound(
      String serverRun, boolean advancesWatermark, Function<Round, Duration> delay)
      throws SQLException, InterruptedException {
    roundLock.lockInterruptibly();
    try {
      RemoteReplay replay = verifiedReplay;
      verifiedReplay = null;
      if (replay == null || !replay.getCapture().serverRun().equals(serverRun)) {
        throw new SQLException(
            context.getTable() + " is not verified against the source's primary",
            SqlState.SERIALIZATION_FAILURE);
      }
      if (advancesWatermark) {
        replay.advanceWatermark();
      }
      long startNanos = System.nanoTime();
      Round round = replay.runRound();
      long endNanos = System.nanoTime();
      boolean ready = round.complete() && endNanos - startNanos <= MAX_READY_ROUND_TIME.toNanos();
      readyUntilNanos = endNanos + (ready ? MAX_READY_ROUND_AGE.toNanos() : 0);
      if (!roundLock.hasQueuedThreads()) {
        nextRoundNanos = endNanos + delay.apply(round).toNanos();
      }
      verifiedReplay = replay;
      return round;
    } finally {
      roundLock.unlock();
    }
  }

  private static Duration getDelay(Round round) {
    if (round.rowCount() < BUSY_ROUND_ROW_COUNT) {
      return IDLE_INTERVAL;
    }
    return round.complete() ? BUSY_INTERVAL : Duration.ZERO;
  }

  private void setPhase(PartitionPhase newPhase) {
    if (phase != newPhase) {
      phase = newPhase;
      LOG.info("{} is {}", context.getTable(), newPhase);
    }
  }
}
