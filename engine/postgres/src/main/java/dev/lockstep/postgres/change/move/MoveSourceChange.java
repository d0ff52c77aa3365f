package dev.lockstep.postgres.change.move;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.ProtocolTimeouts;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.change.BuildProgress;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.ChangeExecution;
import dev.lockstep.postgres.change.DiskGuard;
import dev.lockstep.postgres.change.LockPolicy;
import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.ShardEnvironment;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.SwapGate;
import dev.lockstep.postgres.change.TableIndexes;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.build.context.BuildFailures;
import dev.lockstep.postgres.change.capture.CaptureTriggers;
import dev.lockstep.postgres.change.capture.OutgoingPartitions;
import dev.lockstep.postgres.change.capture.Watermark;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import dev.lockstep.postgres.state.CatalogRecords;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Captures the writes to the partitions that move to other shards, for their targets. The local
 * change omits them, and its swap retires them.
 */
public final class MoveSourceChange implements ChangeExecution {

  /** Leaves half of the handoff's time to the drain, even if a reader has just begun. */
  private static final LockPolicy READER_POLICY =
      new LockPolicy(
          Duration.ZERO,
          Duration.ofMillis(ProtocolTimeouts.HANDOFF_DRAIN_MILLIS / 2),
          Duration.ZERO,
          Duration.ZERO);

  private final ChangeExecution local;
  private final ChangeConnections connections;
  private final DiskGuard diskGuard;
  private final WriterLocks locks;
  private final Intent intent;
  private final TableLayout layout;
  private final OutgoingPartitions outgoing;
  private final DirectWriteFence fence;
  private final BuildFailures failures;
  private final AtomicBoolean started = new AtomicBoolean();
  private final Thread captureThread;

  public MoveSourceChange(
      ChangeExecution local,
      ShardEnvironment environment,
      Intent intent,
      TableLayout layout,
      ChangeConnections connections) {
    this.diskGuard = new DiskGuard(environment, connections);
    this.connections = connections;
    this.locks = new WriterLocks(connections);
    this.local = local;
    this.intent = intent;
    this.layout = layout;
    this.outgoing = new OutgoingPartitions(intent, layout);
    this.fence = new DirectWriteFence(layout);
    this.failures = new BuildFailures(intent);
    this.captureThread =
        Thread.ofVirtual()
            .name("capture-" + layout.workNamespace())
            .unstarted(
                () -> {
                  failures.runWithRetries(this::capturePartitions);
                  failures.runWithRetries(this::guardDisk);
                });
  }

  /** The logs grow while a target waits. */
  private void guardDisk() throws SQLException, InterruptedException {
    while (failures.getPermanentFailure() == null) {
      Thread.sleep(Duration.ofSeconds(1));
      diskGuard.checkReserve();
    }
  }

  /**
   * Closes {@code gate} and the {@link DirectWriteFence}, and returns once every write transaction
   * has ended.
   */
  public void stopWriters(SwapGate gate) throws SQLException, InterruptedException {
    locks.runTransaction(
        new WriterLocks.LockedTransaction(
            layout.getLiveTable(),
            local instanceof PlacementChange placement ? placement.getLockMode() : "SHARE",
            Durability.ASYNCHRONOUS,
            fence::refuseWrites,
            this::checkCapture,
            _ -> {}),
        local instanceof PlacementChange ? READER_POLICY : LockPolicy.terminateAfter(Duration.ZERO),
        gate);
  }

  /** Identifies this run of the server, from which the targets must drain. */
  public String readServerRun() throws SQLException, InterruptedException {
    return connections.callWithConnection(
        connection ->
            Jdbc.queryOne(
                connection, "SELECT " + SourcePartition.SERVER_RUN, row -> row.getString(1)));
  }

  private void checkCapture(Connection connection) throws SQLException {
    List<String> modified = CaptureTriggers.findModifiedCaptures(connection, layout);
    if (!modified.isEmpty()) {
      throw failures.recordIfPermanent(
          SqlFailures.createRefusal(
              "a session outside Lockstep modified the triggers of: "
                  + String.join(", ", modified)));
    }
  }

  private void checkMovable(Connection connection) throws SQLException {
    try {
      MoveTemplate.checkMovable(connection, layout, intent.plan(), outgoing.readMoves(connection));
    } catch (SQLException failure) {
      throw failures.recordIfPermanent(failure);
    }
  }

  @Override
  public void begin(TransactionHook hook) throws SQLException, InterruptedException {
    local.begin(hook.andThen(this::checkMovable));
  }

  @Override
  public void startBuild() {
    local.startBuild();
    if (!started.getAndSet(true)) {
      captureThread.start();
    }
  }

  private void capturePartitions() throws SQLException, InterruptedException {
    CaptureTriggers triggers =
        new CaptureTriggers(
            connections.callWithConnection(
                connection -> TableIndexes.readKeyColumns(connection, layout.getLiveTable())));
    try {
      List<PartitionTables> partitions = connections.callWithConnection(this::listUncaptured);
      if (connections.callWithConnection(connection -> isWholeTable(connection, partitions))) {
        // A lock on any partition stops all batches, and a new trigger invalidates all their plans.
        startCapture(triggers, layout.getLiveTable(), partitions);
      } else {
        for (PartitionTables partition : partitions) {
          startCapture(triggers, partition.getLiveTable(), List.of(partition));
        }
      }
    } catch (SQLException failure) {
      throw SqlState.UNDEFINED_TABLE.equals(failure.getSQLState())
          ? new SQLException(
              "a moving partition was dropped", SqlState.SERIALIZATION_FAILURE, failure)
          : failure;
    }
  }

  private List<PartitionTables> listUncaptured(Connection connection) throws SQLException {
    List<PartitionTables> partitions = new ArrayList<>();
    for (PartitionTables partition : outgoing.readTables(connection)) {
      if (!new Watermark(partition).hasSequence(connection)) {
        partitions.add(partition);
      }
    }
    return partitions;
  }

  /** A lock on the whole table would also wait for the builds of the partitions that stay. */
  private boolean isWholeTable(Connection connection, List<PartitionTables> partitions)
      throws SQLException {
    return partitions.size() > 1
        && partitions.size() == CatalogRecords.readPartitions(connection, intent.tableId()).size();
  }

  /** No insert is logged until the target raises the watermark. */
  private void startCapture(
      CaptureTriggers triggers, String lockedTable, List<PartitionTables> partitions)
      throws SQLException, InterruptedException {
    List<String> statements = new ArrayList<>();
    for (PartitionTables partition : partitions) {
      statements.addAll(CaptureTriggers.buildTriggerStatements(partition));
      statements.add(fence.buildTriggerScript(partition));
    }
    locks.runTransaction(
        new WriterLocks.LockedTransaction(
            lockedTable,
            "SHARE ROW EXCLUSIVE",
            Durability.ASYNCHRONOUS,
            _ -> {},
            connection -> {
              fence.allowWrites(connection);
              for (PartitionTables partition : partitions) {
                triggers.createLog(connection, partition);
                new Watermark(partition).setBlock(connection, 0);
              }
            },
            connection -> VerbatimSql.executeAll(connection, statements)),
        LockPolicy.WAIT);
  }

  @Override
  public BuildProgress getProgress() {
    BuildProgress.Failure failure = failures.getPermanentFailure();
    return failure == null
        ? local.getProgress()
        : new BuildProgress(false, failure, null, Map.of());
  }

  @Override
  public void setControls(ChangeControls controls) {
    local.setControls(controls);
  }

  @Override
  public void prepare(TransactionHook hook) throws SQLException, InterruptedException {
    local.prepare(hook.andThen(this::checkMovable).andThen(this::checkCapture));
  }

  @Override
  public void withdrawVote(TransactionHook hook) throws SQLException, InterruptedException {
    local.withdrawVote(hook.andThen(fence::allowWrites));
  }

  @Override
  public void swap(TransactionHook hook, SwapGate gate) throws SQLException, InterruptedException {
    stopCapture();
    local.swap(hook.andBeforeCommit(outgoing::deleteRecords), gate);
  }

  @Override
  public void abort(TransactionHook hook) throws SQLException, InterruptedException {
    local.abort(hook.andThen(_ -> stopCapture()));
  }

  @Override
  public void addPartition(String partitionName, TransactionHook hook)
      throws SQLException, InterruptedException {
    local.addPartition(partitionName, hook);
  }

  @Override
  public void dropPartition(String partitionName, TransactionHook hook)
      throws SQLException, InterruptedException {
    local.dropPartition(partitionName, hook);
  }

  @Override
  public void cleanUp() throws SQLException, InterruptedException {
    local.cleanUp();
  }

  @Override
  public void close() {
    stopCapture();
    local.close();
  }

  private void stopCapture() {
    if (started.getAndSet(true)) {
      ParallelTasks.stopThreads(List.of(captureThread));
    }
  }
}
