package dev.lockstep.postgres.change.build;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.build.BuildCheckpoint;
import dev.lockstep.core.build.BuildObservation;
import dev.lockstep.core.build.BuildObservation.Rejection;
import dev.lockstep.core.build.BuildOperation;
import dev.lockstep.core.build.BuildPlanner;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.change.BuildProgress.PartitionState;
import dev.lockstep.postgres.change.SqlFailures;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the operations that {@link BuildPlanner} selects for one partition. A subclass implements
 * each {@link BuildOperation} for its kind of source. One thread at a time builds, and an interrupt
 * stops it at any point; any thread may read the state.
 */
public abstract class PartitionBuild {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionBuild.class);

  protected final AtomicLong copiedRowCount = new AtomicLong();
  protected volatile long totalRowCount;

  private final String table;
  private volatile PartitionPhase phase;
  private @Nullable BuildOperation previous;

  /** {@code table} is the quoted, qualified name of the copy. */
  protected PartitionBuild(String table, PartitionPhase phase) {
    this.table = table;
    this.phase = phase;
  }

  public final PartitionPhase getPhase() {
    return phase;
  }

  public final boolean isCopied() {
    return phase.compareTo(PartitionPhase.COPYING) > 0;
  }

  public final PartitionState getState() {
    long total = totalRowCount;
    return new PartitionState(
        phase, isCopied() ? total : Math.min(total, copiedRowCount.get()), total);
  }

  /** Reports {@code newPhase}, which can differ from the checkpoint's. */
  protected final void setPhase(PartitionPhase newPhase) {
    if (phase != newPhase) {
      phase = newPhase;
      LOG.info("{} is {}", table, newPhase);
    }
  }

  /**
   * Runs the remaining operations, and {@code listener} before each. After an exception it may be
   * called again.
   *
   * @param incarnation that of the source; an operation must fail if it has changed
   */
  protected final void runOperations(String incarnation, Rejection rejection, Runnable listener)
      throws SQLException, InterruptedException {
    Rejection pending = rejection;
    do {
      BuildCheckpoint checkpoint = readCheckpoint();
      BuildOperation operation = planOperation(checkpoint, incarnation, pending);
      previous = operation;
      pending = Rejection.NONE;
      if (operation != BuildOperation.FOLLOW_SOURCE) {
        setPhase(
            operation == BuildOperation.VERIFY_COPY
                ? PartitionPhase.CATCHING_UP
                : checkpoint.phase());
      }
      listener.run();
      try {
        runOperation(operation, checkpoint);
      } catch (SQLException failure) {
        throw handleFailure(checkpoint, failure);
      }
    } while (previous != BuildOperation.FOLLOW_SOURCE);
  }

  private BuildOperation planOperation(
      BuildCheckpoint checkpoint, String incarnation, Rejection rejection) {
    return BuildPlanner.planOperation(
        checkpoint, new BuildObservation(incarnation, previous, rejection));
  }

  private void runOperation(BuildOperation operation, BuildCheckpoint checkpoint)
      throws SQLException, InterruptedException {
    switch (operation) {
      case START_CAPTURE -> startCapture();
      case STREAM_BLOCKS -> streamBlocks(checkpoint);
      case COPY_CHUNKS -> copyChunks(checkpoint);
      case BUILD_INDEXES -> buildIndexes();
      case VERIFY_COPY -> verifyCopy();
      case FOLLOW_SOURCE -> followSource();
      case DISCARD_COPY -> discardCopy();
      case FAIL -> throw new IllegalStateException("the build of " + table + " has no failure");
    }
  }

  /** Returns the exception to throw, which is transient unless the build has failed. */
  private SQLException handleFailure(BuildCheckpoint checkpoint, SQLException failure)
      throws SQLException, InterruptedException {
    if (SqlFailures.isTransient(failure)) {
      return failure;
    }
    if (!isSourceUnavailable(failure)) {
      if (planOperation(checkpoint, readIncarnation(), Rejection.UNRESOLVED)
          == BuildOperation.FAIL) {
        return failure;
      }
      discardCopy();
    }
    // A retry logs its message, which must not contain row values.
    return new SQLException(
        "SQLSTATE %s in the build of %s".formatted(failure.getSQLState(), table),
        SqlState.SERIALIZATION_FAILURE,
        failure);
  }

  /** Returns whether the source can recover from {@code failure}, whose state is not transient. */
  protected abstract boolean isSourceUnavailable(SQLException failure);

  protected abstract String readIncarnation() throws SQLException, InterruptedException;

  protected abstract BuildCheckpoint readCheckpoint() throws SQLException, InterruptedException;

  protected abstract void startCapture() throws SQLException, InterruptedException;

  protected abstract void streamBlocks(BuildCheckpoint checkpoint)
      throws SQLException, InterruptedException;

  protected abstract void copyChunks(BuildCheckpoint checkpoint)
      throws SQLException, InterruptedException;

  protected abstract void buildIndexes() throws SQLException, InterruptedException;

  protected abstract void verifyCopy() throws SQLException, InterruptedException;

  /** Reports the phase READY. It returns if another thread replays the log from now on. */
  protected abstract void followSource() throws SQLException, InterruptedException;

  protected abstract void discardCopy() throws SQLException, InterruptedException;
}
