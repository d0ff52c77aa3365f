package dev.lockstep.postgres.change.move;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.build.BuildCheckpoint;
import dev.lockstep.core.build.BuildObservation.Rejection;
import dev.lockstep.core.build.BuildPlanner;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.build.PartitionBuild;
import dev.lockstep.postgres.change.build.context.BuildFailures;
import dev.lockstep.postgres.change.build.context.ChunkCursor;
import dev.lockstep.postgres.change.build.context.LocalRowSource;
import dev.lockstep.postgres.change.build.context.WindowLogLimit;
import dev.lockstep.postgres.change.build.verify.BlockVerifier;
import dev.lockstep.postgres.change.move.RemoteReplay.Round;
import dev.lockstep.postgres.change.move.SourcePartition.Capture;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Builds a partition of another shard, and then follows its source. One thread builds; the other
 * methods are thread-safe.
 */
final class IncomingBuild extends PartitionBuild {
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
  private volatile double rowsPerBlock = ESTIMATED_ROWS_PER_BLOCK;
  private volatile long readyUntilNanos = System.nanoTime();
  private volatile long nextRoundNanos = System.nanoTime();

  private @Nullable RemoteReplay attemptReplay;

  /** Present while the partition is verified and no round has failed. Guarded by roundLock. */
  private @Nullable RemoteReplay verifiedReplay;

  IncomingBuild(IncomingContext context) {
    super(context.getTable(), PartitionPhase.PENDING);
    this.context = context;
  }

  boolean isReady() {
    return System.nanoTime() - readyUntilNanos < 0;
  }

  /** The copy follows a growing source, so its estimated row count does too. */
  void recordSourceSize(long heapBytes) {
    if (getPhase() == PartitionPhase.COPYING) {
      totalRowCount = (long) (rowsPerBlock * heapBytes / ChunkCursor.BLOCK_BYTES);
    }
  }

  /** Applies the {@link WindowLogLimit} to the source's log. */
  void checkLogSize(Connection sourceConnection) throws SQLException {
    if (context.throttle().waitsForWindow()) {
      WindowLogLimit.checkLog(
          sourceConnection,
          context.source().readCapture(sourceConnection).tables(),
          context.throttle());
    }
  }

  /** Runs until an interrupt or a failure, after which it may be called again. */
  void buildPartition() throws SQLException, InterruptedException {
    BuildCheckpoint checkpoint =
        context.connections().callInTransaction(Durability.ASYNCHRONOUS, this::lockCheckpoint);
    Capture capture = readCapture();
    attemptReplay = new RemoteReplay(context, capture, checkpoint);
    try {
      runOperations(capture.getIncarnation(), Rejection.NONE, () -> {});
    } catch (SQLException failure) {
      readyUntilNanos = System.nanoTime();
      throw BuildFailures.addPartitionName(context.getMove().partition().name(), failure);
    }
  }

  /** The table lock waits for the batches of an earlier attempt, which store no checkpoint. */
  private BuildCheckpoint lockCheckpoint(Connection connection) throws SQLException {
    Jdbc.execute(
        connection, WriterLocks.SET_LONG_LOCK_TIMEOUT + "; LOCK TABLE " + context.getTable());
    return context.state().getRow(context.getMove()).readCheckpoint(connection);
  }

  private RemoteReplay getReplay() {
    return requireNonNull(attemptReplay);
  }

  @Override
  protected boolean isSourceUnavailable(SQLException failure) {
    return TRANSIENT_SOURCE_STATES.contains(SqlFailures.getState(failure));
  }

  @Override
  protected BuildCheckpoint readCheckpoint() {
    return getReplay().getCheckpoint();
  }

  @Override
  protected String readIncarnation() throws SQLException, InterruptedException {
    return readCapture().getIncarnation();
  }

  private Capture readCapture() throws SQLException, InterruptedException {
    return context
        .source()
        .getPrimary()
        .callWithConnection(
            connection -> {
              Capture capture = context.source().readCapture(connection);
              Jdbc.queryOptional(
                      connection,
                      "SELECT reltuples / relpages FROM pg_class WHERE oid = ?::oid AND relpages >"
                          + " 0 AND reltuples > 0",
                      row -> row.getDouble(1),
                      capture.tables().oid())
                  .ifPresent(density -> rowsPerBlock = density);
              totalRowCount = (long) (capture.blockCount() * rowsPerBlock);
              return capture;
            });
  }

  /** The source has started it already. */
  @Override
  protected void startCapture() throws SQLException, InterruptedException {
    Capture capture = getReplay().getCapture();
    context.throttle().getDiskGuard().awaitSpace(capture.blockCount() * ChunkCursor.BLOCK_BYTES);
    getReplay()
        .commitCheckpoint(
            Durability.ASYNCHRONOUS,
            _ -> new BuildCheckpoint(PartitionPhase.COPYING, 0, capture.getIncarnation()));
  }

  @Override
  protected void streamBlocks(BuildCheckpoint checkpoint)
      throws SQLException, InterruptedException {
    runStream(checkpoint, Duration.ofSeconds(BuildPlanner.MAX_STREAM_SECONDS));
  }

  @Override
  protected void copyChunks(BuildCheckpoint checkpoint) throws SQLException, InterruptedException {
    runStream(checkpoint, Duration.ofSeconds(BuildPlanner.MAX_CHUNK_SECONDS));
  }

  private void runStream(BuildCheckpoint checkpoint, Duration timeLimit)
      throws SQLException, InterruptedException {
    copiedRowCount.set((long) (checkpoint.startBlock() * rowsPerBlock));
    new RemoteCopier(context, getReplay()).streamBlocks(copiedRowCount, timeLimit);
  }

  @Override
  protected void buildIndexes() throws SQLException, InterruptedException {
    new RemoteCopier(context, getReplay()).buildIndexes();
  }

  @Override
  protected void discardCopy() throws SQLException, InterruptedException {
    context
        .connections()
        .runInTransaction(
            Durability.LOCAL,
            connection -> context.state().resetPartition(connection, context.getMove()));
  }

  @Override
  protected void verifyCopy() throws SQLException, InterruptedException {
    RemoteReplay replay = getReplay();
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
    replay.commitCheckpoint(
        Durability.LOCAL,
        _ ->
            new BuildCheckpoint(
                PartitionPhase.READY,
                replay.getCheckpoint().startBlock(),
                replay.getCapture().getIncarnation()));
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

  @Override
  protected void followSource() throws SQLException, InterruptedException {
    RemoteReplay replay = getReplay();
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
}
