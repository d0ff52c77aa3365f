package dev.lockstep.postgres.change.repack;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.change.BuildProgress;
import dev.lockstep.postgres.change.BuildProgress.PartitionState;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.SessionSettings;
import dev.lockstep.postgres.change.ShardEnvironment;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.checkpoint.Checkpoints;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.Stage;
import dev.lockstep.postgres.change.copy.CopyAndSwapChange;
import dev.lockstep.postgres.change.cutover.OwnedHosting;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds the partitions of a {@link RepackQueue} one at a time. Each is a {@link
 * CopyAndSwapChange} without statements whose shadow has only that partition, and whose stored
 * stage selects the next step:
 *
 * <pre>
 * none -begin-&gt; BUILDING -mirror-&gt; PREPARED -swap-&gt; SWAPPED or ABORTED -clean up-&gt; none
 * </pre>
 *
 * One thread at a time runs it, and an interrupt stops it at any point. Any thread may read the
 * progress and set the controls.
 */
final class PartitionRebuilder implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** After this many successive sets of long write transactions, the next set is terminated. */
  private static final int MAX_WRITER_WAIT_COUNT = 3;

  /** {@code stage} is null between two partitions, and {@code name} also after a drop. */
  private record Position(@Nullable Stage stage, @Nullable String name) {}

  private final ShardEnvironment environment;
  private final Intent copyIntent;
  private final TableLayout layout;
  private final ChangeConnections connections;
  private final RepackQueue queue;
  private final WriterLocks locks;
  private final OpenTransactions transactions;
  private volatile ChangeControls controls = ChangeControls.DEFAULT;
  private volatile List<RepackQueue.Entry> entries = List.of();
  private volatile @Nullable CopyAndSwapChange copy;
  private volatile @Nullable String currentName;
  private volatile boolean finished;

  PartitionRebuilder(
      ShardEnvironment environment,
      Intent intent,
      TableLayout layout,
      ChangeConnections connections,
      RepackQueue queue) {
    ChangePlan plan = intent.plan();
    this.copyIntent =
        new Intent(
            intent.changeId(),
            intent.shardId(),
            intent.tableId(),
            intent.tableName(),
            intent.sourceVersion(),
            intent.targetVersion(),
            new ChangePlan(
                List.of(), plan.settings(), Strategy.COPY, "", Map.of(), plan.resultingSchema()),
            intent.partitions());
    this.environment = environment;
    this.layout = layout;
    this.connections = connections;
    this.queue = queue;
    this.locks = new WriterLocks(connections);
    this.transactions = new OpenTransactions(layout, connections);
  }

  /** Returns when no partition is pending and the last one's objects are dropped. */
  void rebuildPartitions() throws SQLException, InterruptedException {
    while (!finished) {
      Position position = readPosition();
      String name = position.name();
      switch (position.stage()) {
        case null -> beginNextPartition();
        case SWAPPED, ABORTED -> cleanUpPartition();
        case BUILDING, PREPARED -> {
          if (name == null
              || entries.stream()
                  .noneMatch(entry -> entry.pending() && entry.name().equals(name))) {
            openCopy().abort(queue::lockQueue);
          } else if (position.stage() == Stage.BUILDING) {
            startMirroring();
          } else {
            transactions.awaitOldSnapshots();
            awaitResumption();
            new PartitionSwap(layout, name).swapPartition(connections, locks, queue);
          }
        }
      }
    }
  }

  private Position readPosition() throws SQLException, InterruptedException {
    return connections.callInTransaction(
        Durability.ASYNCHRONOUS,
        connection -> {
          queue.lockQueue(connection);
          entries = queue.readEntries(connection);
          Checkpoints checkpoints = new Checkpoints(layout);
          Stage stage = checkpoints.findStage(connection).orElse(null);
          currentName =
              stage == null
                  ? null
                  : checkpoints.readPartitions(connection).stream()
                      .map(checkpoint -> checkpoint.tables().name())
                      .findFirst()
                      .orElse(null);
          return new Position(stage, currentName);
        });
  }

  private void beginNextPartition() throws SQLException, InterruptedException {
    closeCopy();
    RepackQueue.Entry next =
        entries.stream().filter(RepackQueue.Entry::pending).findFirst().orElse(null);
    if (next == null) {
      finished = true;
      return;
    }
    awaitResumption();
    currentName = next.name();
    TransactionHook lock = queue::lockQueue;
    openCopy()
        .begin(lock.andBeforeCommit(new PartitionSwap(layout, next.name())::addBoundConstraint));
  }

  /** Returns early if the copy is no longer ready. */
  private void startMirroring() throws SQLException, InterruptedException {
    CopyAndSwapChange current = openCopy();
    current.startBuild();
    for (int waitCount = 0; ; ) {
      awaitCopy(current);
      waitCount += transactions.awaitLongWriters() ? 1 : 0;
      TransactionHook lock = queue::lockQueue;
      try {
        current.prepare(
            waitCount < MAX_WRITER_WAIT_COUNT
                ? lock.andThen(transactions::checkNoLongWriter)
                : lock);
        return;
      } catch (SQLException failure) {
        if (!List.of(SqlState.LOCK_NOT_AVAILABLE, SqlState.NOT_IN_PREREQUISITE_STATE)
            .contains(String.valueOf(failure.getSQLState()))) {
          throw failure;
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private void awaitCopy(CopyAndSwapChange current) throws SQLException, InterruptedException {
    while (true) {
      BuildProgress progress = current.getProgress();
      BuildProgress.Failure failure = progress.failure();
      if (failure != null) {
        throw new SQLException(failure.message(), failure.sqlState());
      } else if (progress.ready() && !controls.suspendsWork()) {
        return;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private void awaitResumption() throws InterruptedException {
    while (controls.suspendsWork()) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Drops the objects of a swapped or aborted copy, if there is one. */
  void cleanUpPartition() throws SQLException, InterruptedException {
    openCopy().cleanUp();
    closeCopy();
  }

  /** Disables the capture of the current partition in the transaction of {@code hook}. */
  void abortPartition(TransactionHook hook) throws SQLException, InterruptedException {
    if (isCapturing(readPosition())) {
      openCopy().abort(hook);
    } else {
      locks.runUnlocked(hook, _ -> {});
    }
  }

  /** {@code hook} drops the live partition {@code name}. */
  void dropPartition(String name, TransactionHook hook) throws SQLException, InterruptedException {
    Position position = readPosition();
    if (isCapturing(position) && name.equals(position.name())) {
      openCopy().dropPartition(name, hook);
    } else {
      locks.runUnlocked(hook, _ -> {});
    }
  }

  private static boolean isCapturing(Position position) {
    return position.stage() == Stage.BUILDING || position.stage() == Stage.PREPARED;
  }

  private synchronized CopyAndSwapChange openCopy() {
    CopyAndSwapChange current = copy;
    if (current == null) {
      var settings = new SessionSettings(copyIntent.plan().settings());
      current =
          new CopyAndSwapChange(
              environment,
              copyIntent,
              layout,
              new ChangeConnections(environment, layout, settings),
              new OwnedHosting(layout),
              this::readOtherNames);
      current.setControls(controls);
      copy = current;
    }
    return current;
  }

  private List<String> readOtherNames(Connection connection) throws SQLException {
    return RepackQueue.readLiveNames(connection, layout).values().stream()
        .filter(name -> !name.equals(currentName))
        .toList();
  }

  private void closeCopy() {
    CopyAndSwapChange current = copy;
    copy = null;
    if (current != null) {
      current.close();
    }
  }

  synchronized void setControls(ChangeControls newControls) {
    controls = newControls;
    Optional.ofNullable(copy).ifPresent(current -> current.setControls(newControls));
  }

  BuildProgress getProgress() {
    boolean isFinished = finished;
    Map<String, PartitionState> states = new HashMap<>();
    copyIntent
        .partitions()
        .forEach(partition -> states.put(partition.name(), createState(0, false)));
    entries.forEach(
        entry -> states.put(entry.name(), createState(entry.rowCount(), entry.pending())));
    Optional<BuildProgress> current = Optional.ofNullable(copy).map(CopyAndSwapChange::getProgress);
    current.ifPresent(progress -> states.putAll(progress.partitions()));
    return new BuildProgress(
        isFinished,
        current.map(BuildProgress::failure).orElse(null),
        transactions
            .findWait()
            .or(locks::findWait)
            .or(() -> current.map(BuildProgress::waitingFor))
            .orElse(null),
        states);
  }

  private static PartitionState createState(long rowCount, boolean pending) {
    return pending
        ? new PartitionState(PartitionPhase.PENDING, 0, rowCount)
        : new PartitionState(PartitionPhase.READY, rowCount, rowCount);
  }

  @Override
  public void close() {
    closeCopy();
  }
}
