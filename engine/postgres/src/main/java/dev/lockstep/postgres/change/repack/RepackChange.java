package dev.lockstep.postgres.change.repack;

import dev.lockstep.core.Namespaces;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.Repack;
import dev.lockstep.core.model.ShardEstimate;
import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.change.BuildProgress;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeExecution;
import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.ShardEnvironment;
import dev.lockstep.postgres.change.SwapGate;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.build.context.BuildFailures;
import dev.lockstep.postgres.change.plan.ChangeEstimator;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Repack} on one shard. A background thread replaces the partitions, and the shard is
 * READY after the last one, so the vote and the swap only record their phases.
 */
public final class RepackChange implements ChangeExecution {
  private final Repack repack;
  private final ChangeConnections connections;
  private final RepackQueue queue;
  private final PartitionRebuilder rebuilder;
  private final BuildFailures failures;
  private final AtomicBoolean started = new AtomicBoolean();
  private final ReentrantLock threadLock = new ReentrantLock();

  // Guarded by threadLock.
  private @Nullable Thread thread;
  private boolean ended;

  public RepackChange(
      ShardEnvironment environment,
      Intent intent,
      TableLayout layout,
      ChangeConnections connections) {
    this.repack = Objects.requireNonNull(intent.plan().repack());
    this.connections = connections;
    this.queue =
        new RepackQueue(
            layout, Namespaces.getRepackQueue(intent.tableId(), intent.targetVersion()));
    this.rebuilder = new PartitionRebuilder(environment, intent, layout, connections, queue);
    this.failures = new BuildFailures(intent);
  }

  /** Returns an estimate whose extra space is that of the shard's largest selected partition. */
  public static ShardEstimate estimateRepack(
      ShardEnvironment environment, int shardId, TableLayout layout, Repack repack)
      throws SQLException {
    try (Connection connection = environment.openConnection()) {
      List<RepackQueue.Entry> entries = RepackQueue.selectPartitions(connection, layout, repack);
      return ChangeEstimator.estimateTarget(environment, shardId)
          .withIncomingBytes(entries.isEmpty() ? 0 : entries.getLast().totalBytes());
    }
  }

  @Override
  public void begin(TransactionHook hook) throws SQLException, InterruptedException {
    runUnlocked(hook, connection -> queue.createQueue(connection, repack));
  }

  @Override
  public void startBuild() {
    if (!started.getAndSet(true)) {
      threadLock.lock();
      try {
        startThread();
      } finally {
        threadLock.unlock();
      }
    }
  }

  private void startThread() {
    if (started.get() && !ended && thread == null) {
      thread =
          Thread.ofVirtual()
              .name("repack-" + queue.namespace())
              .start(() -> failures.runWithRetries(rebuilder::rebuildPartitions));
    }
  }

  /**
   * Runs {@code task} between two steps of the rebuilder. The copy of the current partition has its
   * own threads, and continues.
   */
  private void runExclusively(ChangeConnections.Task task)
      throws SQLException, InterruptedException {
    threadLock.lockInterruptibly();
    try {
      stopThread();
      task.run();
    } finally {
      startThread();
      threadLock.unlock();
    }
  }

  private void stopThread() {
    if (thread != null) {
      ParallelTasks.stopThreads(List.of(thread));
      thread = null;
    }
  }

  @Override
  public BuildProgress getProgress() {
    BuildProgress progress = rebuilder.getProgress();
    return new BuildProgress(
        progress.ready(),
        Optional.ofNullable(failures.getPermanentFailure()).orElse(progress.failure()),
        Optional.ofNullable(progress.waitingFor()).or(failures::findRetryReason).orElse(null),
        progress.partitions());
  }

  @Override
  public void setControls(ChangeControls controls) {
    rebuilder.setControls(controls);
  }

  @Override
  public void prepare(TransactionHook hook) throws SQLException, InterruptedException {
    if (!getProgress().ready()) {
      throw new SQLException(
          "the repack has unfinished partitions", SqlState.NOT_IN_PREREQUISITE_STATE);
    }
    runUnlocked(hook, _ -> {});
  }

  @Override
  public void withdrawVote(TransactionHook hook) throws SQLException, InterruptedException {
    runUnlocked(hook, _ -> {});
  }

  @Override
  public void swap(TransactionHook hook, SwapGate gate) throws SQLException, InterruptedException {
    runUnlocked(hook, _ -> {});
  }

  @Override
  public void abort(TransactionHook hook) throws SQLException, InterruptedException {
    runExclusively(
        () -> {
          // A rollback follows only an ABORT, so the rebuilder has no work even if this one fails.
          ended = true;
          rebuilder.abortPartition(hook);
        });
  }

  @Override
  public void addPartition(String partitionName, TransactionHook hook)
      throws SQLException, InterruptedException {
    runExclusively(() -> runUnlocked(hook, _ -> {}));
  }

  @Override
  public void dropPartition(String partitionName, TransactionHook hook)
      throws SQLException, InterruptedException {
    runExclusively(() -> rebuilder.dropPartition(partitionName, hook));
  }

  @Override
  public void cleanUp() throws SQLException, InterruptedException {
    runExclusively(
        () -> {
          ended = true;
          rebuilder.cleanUpPartition();
          connections.runInTransaction(ChangeConnections.Durability.LOCAL, queue::dropQueue);
        });
  }

  @Override
  public void close() {
    threadLock.lock();
    try {
      ended = true;
      stopThread();
    } finally {
      threadLock.unlock();
    }
    rebuilder.close();
    connections.close();
  }

  private void runUnlocked(TransactionHook hook, ChangeConnections.Action action)
      throws SQLException, InterruptedException {
    new WriterLocks(connections).runUnlocked(hook, action);
  }
}
