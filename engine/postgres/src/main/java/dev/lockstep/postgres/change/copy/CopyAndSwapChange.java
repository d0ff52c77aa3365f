package dev.lockstep.postgres.change.copy;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.Intent;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.change.BuildProgress;
import dev.lockstep.postgres.change.BuildProgress.Failure;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Action;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.ChangeExecution;
import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.SessionSettings;
import dev.lockstep.postgres.change.ShardEnvironment;
import dev.lockstep.postgres.change.SwapGate;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.Throttle;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.WriterLocks.LockedTransaction;
import dev.lockstep.postgres.change.copy.Checkpoints.Stage;
import dev.lockstep.postgres.change.plan.ForeignKey;
import dev.lockstep.postgres.change.plan.RowMapping;
import dev.lockstep.postgres.change.plan.SwapObstacles;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The general strategy: builds a converted copy of the table while triggers follow client writes,
 * and then exchanges the two. Steps synchronize on the instance.
 */
public final class CopyAndSwapChange implements ChangeExecution {
  private final ShardEnvironment environment;
  private final TableLayout layout;
  private final Intent intent;
  private final SwapMethod swapMethod;
  private final ChangeConnections connections;
  private final Checkpoints checkpoints;
  private final ShadowHierarchy hierarchy;
  private final WriterLocks locks;
  private final Throttle throttle;
  private final ShadowReconciler reconciler;
  private final StaleSnapshots snapshots;

  /** Set once an adopted table is mirrored ahead of its vote. */
  private volatile boolean draining;

  private volatile BuildFailures failures;
  private volatile Thread buildThread;
  private final AtomicBoolean buildStarted = new AtomicBoolean();
  private volatile @Nullable BuildScheduler scheduler;

  public CopyAndSwapChange(
      ShardEnvironment environment, Intent intent, TableLayout layout, SwapMethod swapMethod) {
    this.environment = environment;
    this.layout = layout;
    this.intent = intent;
    this.swapMethod = swapMethod;
    this.connections =
        new ChangeConnections(environment, layout, new SessionSettings(intent.plan().settings()));
    this.checkpoints = new Checkpoints(layout);
    this.hierarchy = new ShadowHierarchy(layout, checkpoints);
    this.reconciler =
        new ShadowReconciler(layout, intent.plan(), environment, connections, hierarchy);
    this.snapshots = new StaleSnapshots(layout, connections);
    this.locks = new WriterLocks(connections);
    this.throttle = new Throttle(environment, connections);
    this.failures = new BuildFailures(intent);
    this.buildThread = createBuildThread();
  }

  @Override
  public void begin(TransactionHook hook) throws SQLException, InterruptedException {
    beginDespiteForeignKeys(addObstacleCheck(hook));
  }

  /** Begins the copy, also for a change that can no longer abort. */
  public synchronized void beginDespiteForeignKeys(TransactionHook hook)
      throws SQLException, InterruptedException {
    connections.runInTransaction(
        Durability.LOCAL,
        connection -> {
          hook.run(connection);
          createShadow(connection);
        });
  }

  /** Returns whether {@link #begin} has committed and {@link #cleanUp} has not yet succeeded. */
  public boolean hasBegun(Connection connection) throws SQLException {
    return checkpoints.findStage(connection).isPresent();
  }

  @Override
  public void startBuild() {
    if (!buildStarted.getAndSet(true)) {
      buildThread.start();
    }
  }

  @Override
  public BuildProgress getProgress() {
    BuildScheduler current = scheduler;
    Failure failure = failures.getPermanentFailure();
    if (draining && current != null) {
      return new BuildProgress(
          failure == null,
          failure,
          snapshots.findWait().orElse(null),
          current.getPartitionStates());
    }
    Optional<String> backlogWait =
        Optional.ofNullable(current).flatMap(BuildScheduler::findBacklogWait);
    return new BuildProgress(
        failure == null && current != null && current.isReady() && backlogWait.isEmpty(),
        failure,
        backlogWait
            .or(locks::findWait)
            .or(throttle::findWait)
            .or(failures::findRetryReason)
            .orElse(null),
        current == null ? Map.of() : current.getPartitionStates());
  }

  @Override
  public void setControls(ChangeControls controls) {
    throttle.setControls(controls);
  }

  @Override
  public boolean requiresDrain() {
    return layout.sharesNamespace() && !snapshots.isDrained();
  }

  @Override
  public synchronized void drainSnapshots(TransactionHook hook)
      throws SQLException, InterruptedException {
    if (connections
        .callWithConnection(checkpoints::findStage)
        .equals(Optional.of(Stage.BUILDING))) {
      followDdlBeforeVote();
      prepare(hook);
    }
    draining = true;
    followDdlBeforeVote();
    snapshots.pollSnapshots();
    try {
      snapshots.checkTimeout();
    } catch (SQLException failure) {
      throw failures.recordIfPermanent(failure);
    }
  }

  /** Extends {@code hook} to fail the change if an adopted table has gained a foreign key. */
  private TransactionHook addObstacleCheck(TransactionHook hook) {
    return connection -> {
      hook.run(connection);
      try {
        if (layout.sharesNamespace()) {
          SwapObstacles.checkBeforeVote(connection, layout);
        }
      } catch (SQLException failure) {
        throw failures.recordIfPermanent(failure);
      }
    };
  }

  /** Fails the change if direct DDL has invalidated the copied rows. */
  private void followDdlBeforeVote() throws SQLException, InterruptedException {
    try {
      if (!(draining ? reconciler.followDirectDdl() : reconciler.reconcileDefinitions())) {
        connections.runInTransaction(Durability.ASYNCHRONOUS, hierarchy::checkLiveDefinition);
      }
    } catch (SQLException failure) {
      throw failures.recordIfPermanent(failure);
    }
  }

  @Override
  public synchronized void prepare(TransactionHook hook) throws SQLException, InterruptedException {
    if (draining) {
      followDdlBeforeVote();
      connections.runInTransaction(Durability.LOCAL, addObstacleCheck(hook)::run);
    } else {
      startMirroring(addObstacleCheck(hook));
    }
  }

  private void startMirroring(TransactionHook hook) throws SQLException, InterruptedException {
    BuildScheduler current = scheduler;
    if (current == null || !current.isReady() || failures.getPermanentFailure() != null) {
      throw new SQLException(
          "the copy of table \"%s\" is not ready".formatted(layout.tableName()),
          SqlState.NOT_IN_PREREQUISITE_STATE);
    }
    current.runExclusively(
        () -> {
          new PrepareStep(current, hierarchy, failures).prepareChange(hook);
          // The build thread is idle here, so the interrupt closes no connection that the swap
          // needs.
          buildThread.interrupt();
        });
    stopBuild();
  }

  @Override
  public synchronized void swap(TransactionHook hook, SwapGate gate)
      throws SQLException, InterruptedException {
    if (layout.sharesNamespace()) {
      draining = false;
      synchronizeShadow(hook);
      snapshots.awaitDrain();
    }
    List<String> swapStatements =
        connections.callWithConnection(checkpoints::readDefinition).swapStatements();
    AtomicBoolean gateClosed = new AtomicBoolean();
    AtomicReference<TransactionHook> definitionCheck = new AtomicReference<>(_ -> {});
    TransactionHook recordSwap =
        connection -> {
          hook.run(connection);
          checkpoints.advanceStage(connection, Set.of(Stage.PREPARED), Stage.SWAPPED);
        };
    Action beforeLock =
        connection -> {
          for (ForeignKey key : ForeignKey.readKeys(connection, layout)) {
            Jdbc.execute(connection, key.lockScript());
          }
          if (!gateClosed.get()) {
            gate.closeGate();
            gateClosed.set(true);
          }
          if (layout.sharesNamespace()) {
            definitionCheck.set(hierarchy.watchLiveDefinition(connection));
          }
        };
    Action underLock =
        connection -> {
          definitionCheck.getPlain().run(connection);
          new CaptureLifecycle(layout, checkpoints).retireCapture(connection);
          VerbatimSql.executeAll(connection, swapStatements);
          swapMethod.exchangeTables(connection, layout);
        };
    try {
      locks.runWithGrace(
          new LockedTransaction(
              layout.getLiveTable(),
              swapMethod.getLockMode(),
              Durability.LOCAL,
              recordSwap,
              beforeLock,
              underLock),
          swapMethod.getBlockerGrace());
    } finally {
      if (gateClosed.get()) {
        gate.reopenGate();
      }
    }
    stopBuild();
  }

  @Override
  public synchronized void abort(TransactionHook hook) throws SQLException, InterruptedException {
    connections.runInTransaction(
        Durability.LOCAL,
        connection -> {
          hook.run(connection);
          // Only an accepted step may stop the build.
          stopBuild();
          if (checkpoints.findStage(connection).isPresent()) {
            checkpoints.advanceStage(
                connection, Set.of(Stage.BUILDING, Stage.PREPARED, Stage.ABORTED), Stage.ABORTED);
            CaptureTriggers.disableFunctions(connection, layout);
          }
        });
  }

  @Override
  public synchronized void addPartition(String partitionName, TransactionHook hook)
      throws SQLException, InterruptedException {
    modifyPartition(
        partitionName,
        connection -> {
          hook.run(connection);
          hierarchy.addPartition(connection, partitionName);
        });
  }

  @Override
  public synchronized void dropPartition(String partitionName, TransactionHook hook)
      throws SQLException, InterruptedException {
    modifyPartition(
        partitionName,
        connection -> {
          if (checkpoints.findStage(connection).equals(Optional.of(Stage.BUILDING))) {
            // Wait for the other builds now, before the hook takes a lock that blocks clients.
            Jdbc.execute(
                connection,
                WriterLocks.SET_LONG_LOCK_TIMEOUT + "; LOCK TABLE ONLY " + layout.getShadowTable());
          }
          hook.run(connection);
          hierarchy.dropPartition(connection, partitionName);
        });
  }

  @Override
  public synchronized void cleanUp() throws SQLException, InterruptedException {
    new ChangeCleanup(layout, connections, checkpoints).dropObjects(_ -> {});
  }

  @Override
  public void close() {
    stopBuild();
    connections.close();
  }

  /**
   * Follows the direct DDL on an adopted table since the vote, which can no longer abort the
   * change. A modified column restarts the copy; the stage records the progress of that restart.
   *
   * @throws SQLException with state 55000 while the new copy is not ready; the caller retries
   */
  private void synchronizeShadow(TransactionHook hook) throws SQLException, InterruptedException {
    Stage stage =
        connections.callInTransaction(
            Durability.LOCAL,
            connection -> {
              // Only an accepted step may discard the copy, and it must not be recorded yet.
              hook.run(connection);
              connection.rollback();
              return checkpoints.lockStage(
                  connection, Set.of(Stage.BUILDING, Stage.PREPARED, Stage.ABORTED));
            });
    // Rows that the swap's own transaction copied would be invisible to concurrent snapshots.
    if (stage == Stage.PREPARED && reconciler.followDirectDdl()) {
      return;
    }
    Failure failure = null;
    if (stage != Stage.BUILDING
        || !connections.callWithConnection(hierarchy::findModifiedTables).isEmpty()) {
      abort(_ -> {});
      new ChangeCleanup(layout, connections, checkpoints).dropObjects(this::createShadow);
    } else {
      failure = failures.getPermanentFailure();
    }
    if (failure != null || !buildThread.isAlive()) {
      restartBuild();
    }
    if (!getProgress().ready()) {
      throw new SQLException(
          "table \"%s\" is being copied again after direct DDL%s"
              .formatted(layout.tableName(), failure == null ? "" : ": " + failure.message()),
          SqlState.NOT_IN_PREREQUISITE_STATE);
    }
    startMirroring(_ -> {});
  }

  private void createShadow(Connection connection) throws SQLException {
    try {
      Jdbc.execute(connection, WriterLocks.SET_LONG_LOCK_TIMEOUT);
      hierarchy.createShadow(connection, intent.plan(), environment);
    } catch (SQLException failure) {
      throw failures.recordIfPermanent(failure);
    }
  }

  private Thread createBuildThread() {
    return Thread.ofVirtual()
        .name("build-" + layout.workNamespace())
        .unstarted(() -> failures.runWithRetries(this::runBuild));
  }

  /** Discards the in-memory state of the build and resumes it from its checkpoints. */
  private void restartBuild() {
    stopBuild();
    scheduler = null;
    failures = new BuildFailures(intent);
    buildThread = createBuildThread();
    buildThread.start();
  }

  private void modifyPartition(String partitionName, Action transaction)
      throws SQLException, InterruptedException {
    getScheduler()
        .modifyPartition(
            partitionName, () -> connections.runInTransaction(Durability.LOCAL, transaction));
  }

  private void runBuild() throws SQLException, InterruptedException {
    BuildScheduler current = getScheduler();
    if (connections
        .callWithConnection(checkpoints::findStage)
        .equals(Optional.of(Stage.BUILDING))) {
      current.runUntilInterrupted();
    } else {
      // Loads the partitions for getProgress.
      current.runExclusively(() -> {});
    }
  }

  private BuildScheduler getScheduler() throws SQLException, InterruptedException {
    synchronized (buildStarted) {
      BuildScheduler current = scheduler;
      if (current == null) {
        RowMapping mapping =
            connections.callWithConnection(
                connection ->
                    checkpoints
                        .readDefinition(connection)
                        .mapping()
                        .qualifyOperators(connection, layout));
        current =
            new BuildScheduler(
                new BuildContext(
                    layout,
                    connections,
                    checkpoints,
                    locks,
                    throttle,
                    mapping,
                    new CopyStreams(throttle),
                    new AtomicReference<>()),
                failures,
                intent.partitions());
        scheduler = current;
      }
      return current;
    }
  }

  private void stopBuild() {
    if (buildStarted.getAndSet(true)) {
      ParallelTasks.stopThreads(List.of(buildThread));
    }
  }
}
