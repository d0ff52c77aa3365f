package dev.lockstep.postgres.change;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.postgres.TransactionHook;
import java.sql.SQLException;
import java.util.Optional;

/**
 * One schema change on one shard, under any strategy.
 *
 * <p>All durable state is in the shard's database, so a new instance continues where an earlier one
 * stopped. Implementations are thread-safe: steps run one at a time, and {@link #getProgress} and
 * {@link #setControls} never block.
 *
 * <p>Each step runs its hook first inside the READ COMMITTED transaction that makes the step take
 * effect. The caller records the step there, and does not repeat a recorded step. After an
 * exception, the hook's record tells whether the step committed. An exception is retryable unless
 * {@link BuildProgress#failure} is set.
 *
 * <p>Steps commit locally, so that no lock is held while a standby is slow. The caller must confirm
 * replication before it reports a step.
 */
public interface ChangeExecution extends AutoCloseable {
  /** Creates the change's objects for the partitions that the live table has now. */
  void begin(TransactionHook hook) throws SQLException, InterruptedException;

  /**
   * Starts the background work, or resumes it from its checkpoints. Call it after {@link #begin}
   * and after a restart. It returns at once and is idempotent.
   */
  void startBuild();

  /**
   * Stops building the partitions that {@code plan}, a later revision, gives to other shards, and
   * creates the objects of those that it gives to this one. No prepare step may have run.
   */
  default void reviseMoves(ChangePlan plan, TransactionHook hook)
      throws SQLException, InterruptedException {
    throw new SQLException("the moves of this change are fixed", SqlState.INTERNAL_ERROR);
  }

  /**
   * Starts the background work of the moves for which {@link #reviseMoves} has committed. Only the
   * hook's record proves that. It is idempotent, and never blocks.
   */
  default void startMoves(ChangePlan storedPlan) {}

  /** Returns this change or the outermost of its delegates that is a {@code type}. */
  default <T> Optional<T> findLayer(Class<T> type) {
    return Optional.of(this).filter(type::isInstance).map(type::cast);
  }

  BuildProgress getProgress();

  /** Returns the disk space that the end of this reverse change would free. Never blocks. */
  default long getRetainedBytes() {
    return 0;
  }

  void setControls(ChangeControls controls);

  /**
   * Returns whether the swap cannot run beside a query. No query may then start to stream its
   * result between the call of {@link #prepare} and the end of the vote. Never blocks.
   */
  default boolean excludesReaders() {
    return false;
  }

  /** Returns whether the vote should wait for {@link #drainSnapshots}. Never blocks. */
  default boolean requiresDrain() {
    return false;
  }

  /**
   * Keeps a ready copy complete for every new snapshot, as {@link #prepare} does, and checks
   * whether the older snapshots have ended. The caller repeats it; only the first call runs {@code
   * hook}.
   */
  default void drainSnapshots(TransactionHook hook) throws SQLException, InterruptedException {}

  /**
   * Makes the yes vote true under every later write. It may end write transactions that block it
   * for longer than a grace period.
   *
   * @throws SQLException with state 55000 if the build is not ready, or 55P03 after lock timeouts
   *     and while the swap would be blocked
   */
  void prepare(TransactionHook hook) throws SQLException, InterruptedException;

  /** Takes back a yes vote that was not counted. The finished work is kept for the next vote. */
  void withdrawVote(TransactionHook hook) throws SQLException, InterruptedException;

  /** Makes the new schema live. It closes {@code gate} only for the last part of an attempt. */
  void swap(TransactionHook hook, SwapGate gate) throws SQLException, InterruptedException;

  /** Ends the change's effect on client writes. Valid in any state before the swap. */
  void abort(TransactionHook hook) throws SQLException, InterruptedException;

  /**
   * Adds a partition between begin and swap. The hook creates and attaches the empty live partition
   * {@code partitionName}.
   */
  void addPartition(String partitionName, TransactionHook hook)
      throws SQLException, InterruptedException;

  /** Removes a partition between begin and swap. The hook drops the live partition. */
  void dropPartition(String partitionName, TransactionHook hook)
      throws SQLException, InterruptedException;

  /**
   * Sets whether the mask of hidden objects covers the name of a partition. Partitions inherit them
   * until the cleanup, also those that are created after an abort.
   */
  default void setPartitionMasked(String partitionName, boolean masked) {}

  /**
   * Drops every object of a swapped or aborted change. Idempotent. A later change of the same table
   * may begin before it has succeeded.
   *
   * @throws SQLException with state 55P03 while a reader still uses an object; call it again later
   */
  void cleanUp() throws SQLException, InterruptedException;

  /** Stops the background work and closes the connections. Durable state is unaffected. */
  @Override
  void close();
}
