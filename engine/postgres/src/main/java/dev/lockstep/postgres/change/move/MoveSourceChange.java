package dev.lockstep.postgres.change.move;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.ProtocolTimeouts;
import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.change.BuildProgress;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.ChangeExecution;
import dev.lockstep.postgres.change.DiskGuard;
import dev.lockstep.postgres.change.ForwardingChange;
import dev.lockstep.postgres.change.LockPolicy;
import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.ShardEnvironment;
import dev.lockstep.postgres.change.SourceChange;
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
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Captures the writes to the partitions that move to other shards, for their targets. The local
 * change omits them, and its swap retires them.
 */
public final class MoveSourceChange extends ForwardingChange implements SourceChange {

  /** Leaves half of the handoff's time to the drain, even if a reader has just begun. */
  private static final LockPolicy READER_POLICY =
      new LockPolicy(
          Duration.ZERO,
          Duration.ofMillis(ProtocolTimeouts.HANDOFF_DRAIN_MILLIS / 2),
          Duration.ZERO,
          Duration.ZERO);

  /** {@code hasLog} is true if a local build or another move has started the capture. */
  private record Capture(Move move, PartitionTables partition, boolean hasLog) {}

  private final ChangeExecution local;
  private final ChangeConnections connections;
  private final DiskGuard diskGuard;
  private final WriterLocks locks;
  private final Intent intent;
  private final TableLayout layout;

  /** Those that the local change has released durably. */
  private final OutgoingPartitions outgoing;

  private final DirectWriteFence fence;
  private final BuildFailures failures;
  private final AtomicBoolean started = new AtomicBoolean();
  private final Thread captureThread;
  private final Semaphore revisions = new Semaphore(0);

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
            .unstarted(() -> failures.runWithRetries(this::followMoves));
  }

  @Override
  public ChangeExecution getDelegate() {
    return local;
  }

  @Override
  public void startMoves(ChangePlan storedPlan) {
    if (storedPlan.moveRevision() > outgoing.getPlan().moveRevision()) {
      outgoing.setPlan(storedPlan);
      revisions.release();
    }
  }

  private void followMoves() throws SQLException, InterruptedException {
    while (!outgoing.isSource()) {
      revisions.acquire();
    }
    capturePartitions();
    while (failures.getPermanentFailure() == null) {
      if (revisions.tryAcquire(1, TimeUnit.SECONDS)) {
        capturePartitions();
      }
      // The logs grow while a target waits.
      diskGuard.checkReserve();
    }
  }

  @Override
  public void stopWriters(SwapGate gate) throws SQLException, InterruptedException {
    locks.runTransaction(
        new WriterLocks.LockedTransaction(
            layout.getLiveTable(),
            detaches() ? "ACCESS EXCLUSIVE" : "SHARE",
            Durability.ASYNCHRONOUS,
            connection -> fence.refuseWrites(connection, "it is moving to another shard"),
            this::checkCapture,
            _ -> {}),
        detaches() ? READER_POLICY : LockPolicy.terminateAfter(Duration.ZERO),
        gate);
  }

  /** DETACH waits for every query. The handoff ends them, so that none can delay the swap. */
  private boolean detaches() {
    return local instanceof PlacementChange || local.excludesReaders();
  }

  @Override
  public String readServerRun() throws SQLException, InterruptedException {
    return SourceChange.readServerRun(connections);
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
    local.begin(outgoing.isSource() ? hook.andThen(this::checkMovable) : hook);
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
      List<Capture> captures = connections.callWithConnection(this::listMissingCaptures);
      if (connections.callWithConnection(connection -> isWholeTable(connection, captures))) {
        // A lock on any partition stops all batches, and a new trigger invalidates all their plans.
        startCapture(triggers, layout.getLiveTable(), captures);
      } else {
        for (Capture capture : captures) {
          startCapture(triggers, capture.partition().getLiveTable(), List.of(capture));
        }
      }
    } catch (SQLException failure) {
      throw SqlState.UNDEFINED_TABLE.equals(failure.getSQLState())
          ? new SQLException(
              "a moving partition was dropped", SqlState.SERIALIZATION_FAILURE, failure)
          : failure;
    }
  }

  private List<Capture> listMissingCaptures(Connection connection) throws SQLException {
    List<Move> moves = outgoing.readMoves(connection);
    List<Capture> captures = new ArrayList<>();
    for (PartitionTables partition : outgoing.readTables(connection)) {
      boolean hasLog = new Watermark(partition).hasSequence(connection);
      for (Move move : moves) {
        if (move.partition().name().equals(partition.name())
            && !(hasLog && getOwnership().isOwner(connection, move))) {
          captures.add(new Capture(move, partition, hasLog));
        }
      }
    }
    return captures;
  }

  private CaptureOwnership getOwnership() {
    return new CaptureOwnership(layout, outgoing.getPlan());
  }

  /** A lock on the whole table would also wait for the builds of the partitions that stay. */
  private boolean isWholeTable(Connection connection, List<Capture> captures) throws SQLException {
    return captures.size() > 1
        && captures.size() == CatalogRecords.readPartitions(connection, intent.tableId()).size();
  }

  /** No insert is logged until the target raises the watermark. */
  private void startCapture(CaptureTriggers triggers, String lockedTable, List<Capture> captures)
      throws SQLException, InterruptedException {
    List<String> statements = new ArrayList<>();
    for (Capture capture : captures) {
      if (!capture.hasLog()) {
        statements.addAll(CaptureTriggers.buildTriggerStatements(capture.partition()));
      }
      statements.add(fence.buildTriggerScript(capture.partition().getLiveTable()));
    }
    locks.runTransaction(
        new WriterLocks.LockedTransaction(
            lockedTable,
            "SHARE ROW EXCLUSIVE",
            Durability.ASYNCHRONOUS,
            _ -> {},
            connection -> {
              fence.allowWrites(connection);
              for (Capture capture : captures) {
                if (!capture.hasLog()) {
                  triggers.createLog(connection, capture.partition());
                  new Watermark(capture.partition()).setBlock(connection, 0);
                }
                getOwnership().transferLog(connection, capture.move());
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
  public void prepare(TransactionHook hook) throws SQLException, InterruptedException {
    local.prepare(
        outgoing.isSource() ? hook.andThen(this::checkMovable).andThen(this::checkCapture) : hook);
  }

  @Override
  public void withdrawVote(TransactionHook hook) throws SQLException, InterruptedException {
    local.withdrawVote(outgoing.isSource() ? hook.andThen(fence::allowWrites) : hook);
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
