package dev.lockstep.postgres.change.copy;

import dev.lockstep.common.PeriodicTask;
import dev.lockstep.core.Namespaces;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.change.BuildProgress;
import dev.lockstep.postgres.change.BuildProgress.Failure;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Action;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.ChangeExecution;
import dev.lockstep.postgres.change.LockPolicy;
import dev.lockstep.postgres.change.ShardEnvironment;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.SwapBlockerMonitor;
import dev.lockstep.postgres.change.SwapGate;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.Throttle;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.WriterLocks.LockedTransaction;
import dev.lockstep.postgres.change.adopted.ddl.RemovedChecks;
import dev.lockstep.postgres.change.adopted.ddl.ShadowReconciler;
import dev.lockstep.postgres.change.build.BackgroundBuild;
import dev.lockstep.postgres.change.build.BuildScheduler;
import dev.lockstep.postgres.change.build.DirectPartitionDdl;
import dev.lockstep.postgres.change.build.context.BuildContext;
import dev.lockstep.postgres.change.build.context.BuildFailures;
import dev.lockstep.postgres.change.build.context.CopyStreams;
import dev.lockstep.postgres.change.build.replay.SuspendedPartitions;
import dev.lockstep.postgres.change.capture.CaptureLifecycle;
import dev.lockstep.postgres.change.capture.CaptureTriggers;
import dev.lockstep.postgres.change.capture.OutgoingPartitions;
import dev.lockstep.postgres.change.check.PartitionScanner;
import dev.lockstep.postgres.change.checkpoint.Checkpoints;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.Stage;
import dev.lockstep.postgres.change.cutover.ChangeCleanup;
import dev.lockstep.postgres.change.cutover.PrepareStep;
import dev.lockstep.postgres.change.cutover.RowSecurity;
import dev.lockstep.postgres.change.cutover.SwapMethod;
import dev.lockstep.postgres.change.cutover.SwapRehearsal;
import dev.lockstep.postgres.change.cutover.TableHosting;
import dev.lockstep.postgres.change.plan.DependencyLocks;
import dev.lockstep.postgres.change.plan.DependencyTable;
import dev.lockstep.postgres.change.plan.RowMapping;
import dev.lockstep.postgres.change.shadow.ShadowHierarchy;
import dev.lockstep.postgres.change.shadow.ShadowIntegrity;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The general strategy: builds a converted copy of the table while triggers follow client writes,
 * and then exchanges the two. Steps synchronize on the instance.
 */
public final class CopyAndSwapChange implements ChangeExecution {
  private static final Duration BLOCKER_SAMPLING_INTERVAL = Duration.ofMillis(500);

  private final ShardEnvironment environment;
  private final TableLayout layout;
  private final Intent intent;
  private final TableHosting hosting;
  private final ChangeConnections connections;
  private final Checkpoints checkpoints;
  private final OutgoingPartitions outgoing;
  private final ShadowHierarchy hierarchy;
  private final DependencyTable dependencies;
  private final SwapRehearsal rehearsal;
  private final WriterLocks locks;
  private final Throttle throttle;
  private final BackgroundBuild build;
  private final SwapBlockerMonitor blockers;
  private final PeriodicTask blockerSampling;
  private ChangeCleanup cleanup;
  private volatile @Nullable String blockerWait = "a sample of the table's locks";

  /** Caches whether the stored stage is PREPARED, in which triggers mirror each write. */
  private volatile boolean mirrored;

  /** Hides the end of a drain until the locks have been sampled again. */
  private volatile boolean pollingDrain;

  public CopyAndSwapChange(
      ShardEnvironment environment,
      Intent intent,
      TableLayout layout,
      ChangeConnections connections,
      TableHosting hosting) {
    this(environment, intent, layout, connections, hosting, null);
  }

  /** {@code omittedNames} reads the partitions that get no copy; null selects those that move. */
  public CopyAndSwapChange(
      ShardEnvironment environment,
      Intent intent,
      TableLayout layout,
      ChangeConnections connections,
      TableHosting hosting,
      Jdbc.@Nullable TransactionBody<List<String>> omittedNames) {
    this.environment = environment;
    this.layout = layout;
    this.intent = intent;
    this.hosting = hosting;
    this.connections = connections;
    this.checkpoints = new Checkpoints(layout);
    this.outgoing = new OutgoingPartitions(intent, layout);
    this.hierarchy =
        new ShadowHierarchy(
            layout, checkpoints, omittedNames == null ? outgoing::readNames : omittedNames);
    this.blockers = hosting.createBlockerMonitor(Strategy.COPY);
    this.blockerSampling =
        new PeriodicTask(
            "lock sampling of " + layout.workNamespace(),
            BLOCKER_SAMPLING_INTERVAL,
            () -> {
              sampleBlockers();
              new RowSecurity(layout).protectCopies(connections);
            });
    this.dependencies =
        new DependencyTable(
            layout,
            intent.plan(),
            Namespaces.getDependent(intent.tableId(), intent.targetVersion()));
    this.rehearsal = new SwapRehearsal(layout, intent.plan(), environment);
    this.locks = new WriterLocks(connections);
    this.cleanup = new ChangeCleanup(layout, connections, checkpoints);
    this.throttle = new Throttle(environment, connections);
    this.build =
        new BackgroundBuild(
            "build-" + layout.workNamespace(),
            () -> new BuildFailures(intent),
            this::createScheduler,
            this::runBuild);
  }

  @Override
  public synchronized void begin(TransactionHook hook) throws SQLException, InterruptedException {
    locks.runUnlocked(
        addDependentCheck(hook.andThen(hosting::checkPreviousChange)),
        connection -> {
          createShadow(connection);
          rehearseSwap(connection);
        });
  }

  /** Begins the copy, also for a change that can no longer abort. */
  public synchronized void beginWithoutDependentCheck(TransactionHook hook)
      throws SQLException, InterruptedException {
    locks.runUnlocked(hook, this::createShadow);
  }

  /** Returns whether {@link #begin} has committed and {@link #cleanUp} has not yet succeeded. */
  public boolean hasBegun(Connection connection) throws SQLException {
    return checkpoints.findStage(connection).isPresent();
  }

  @Override
  public void startBuild() {
    if (build.tryStartThread()) {
      blockerSampling.start();
    }
  }

  @Override
  public synchronized void reviseMoves(ChangePlan plan, TransactionHook hook)
      throws SQLException, InterruptedException {
    outgoing.setPlan(plan);
    List<String> names = connections.callWithConnection(outgoing::readNames);
    if (!names.isEmpty()) {
      Action release = connection -> hierarchy.releasePartitions(connection, names);
      build
          .loadScheduler()
          .modifyPartitions(
              names::contains,
              () -> connections.runInTransaction(Durability.ASYNCHRONOUS, release));
    }
    locks.runUnlocked(hook, _ -> {});
  }

  @Override
  public BuildProgress getProgress() {
    BuildScheduler current = build.findScheduler();
    Failure failure = build.getFailures().getPermanentFailure();
    Optional<String> voteWait =
        Optional.ofNullable(current).filter(_ -> !mirrored).flatMap(BuildScheduler::findVoteWait);
    boolean built = current != null && (mirrored || current.isReady());
    if (built) {
      voteWait = voteWait.or(() -> Optional.ofNullable(blockerWait));
    }
    return new BuildProgress(
        failure == null && built && voteWait.isEmpty(),
        failure,
        voteWait
            .or(hosting::findDrainWait)
            .or(locks::findWait)
            .or(throttle::findWait)
            .or(build.getFailures()::findRetryReason)
            .or(() -> Optional.ofNullable(current).flatMap(BuildScheduler::findUpdateConflict))
            .or(throttle::findGrantLimit)
            .orElse(null),
        current == null ? Map.of() : current.getPartitionStates());
  }

  @Override
  public void setControls(ChangeControls controls) {
    throttle.setControls(controls);
  }

  @Override
  public boolean requiresDrain() {
    return hosting.requiresDrain() || pollingDrain;
  }

  @Override
  public synchronized void drainSnapshots(TransactionHook hook)
      throws SQLException, InterruptedException {
    if (readStage().equals(Optional.of(Stage.BUILDING))) {
      followDdlBeforeVote();
      startMirroring(addDependentCheck(hook));
    }
    followDdlBeforeVote();
    pollingDrain = hosting.requiresDrain();
    try {
      hosting.pollDrain();
      sampleBlockers();
    } catch (SQLException failure) {
      throw build.getFailures().recordIfPermanent(failure);
    } finally {
      pollingDrain = false;
    }
  }

  private TransactionHook addDependentCheck(TransactionHook hook) {
    return addCheck(hook, hosting::checkDependents);
  }

  /** Extends {@code hook} so that a permanent failure of {@code check} fails the change. */
  private TransactionHook addCheck(TransactionHook hook, TransactionHook check) {
    return hook.andThen(
        connection -> {
          try {
            check.run(connection);
          } catch (SQLException failure) {
            throw build.getFailures().recordIfPermanent(failure);
          }
        });
  }

  /** Fails the change if DDL outside it has invalidated the copied rows. */
  private void followDdlBeforeVote() throws SQLException, InterruptedException {
    try {
      if (!hosting.followDirectDdl(mirrored)) {
        connections.runInTransaction(Durability.ASYNCHRONOUS, hierarchy::checkLiveDefinition);
      }
    } catch (SQLException failure) {
      throw build.getFailures().recordIfPermanent(failure);
    }
  }

  /** The drain has its own rules for readers, so before its end only maintenance counts. */
  private void sampleBlockers() throws SQLException, InterruptedException {
    synchronized (blockers) {
      String mode =
          hosting.requiresDrain()
              ? "SHARE UPDATE EXCLUSIVE"
              : hosting.getSwapMethod().getLockMode();
      blockerWait =
          connections
              .callWithConnection(
                  connection ->
                      layout.sharesNamespace()
                          ? blockers.findWaitWithSequences(connection, mode)
                          : blockers.findWait(connection, mode, false))
              .orElse(null);
    }
  }

  @Override
  public synchronized void prepare(TransactionHook hook) throws SQLException, InterruptedException {
    sampleBlockers();
    String wait = blockerWait;
    if (wait != null) {
      throw new SQLException(wait, SqlState.LOCK_NOT_AVAILABLE);
    }
    Optional<Stage> stage = readStage();
    if (stage.equals(Optional.of(Stage.PREPARED))) {
      followDdlBeforeVote();
      locks.runUnlocked(
          addCheck(addDependentCheck(hook), new ShadowIntegrity(layout)::checkShadow),
          this::rehearseSwap);
      return;
    }
    if (stage.equals(Optional.of(Stage.BUILDING))) {
      connections.runInTransaction(Durability.ASYNCHRONOUS, this::rehearseSwap);
    }
    startMirroring(addDependentCheck(hook));
  }

  /** Fails the change if its swap would fail. */
  private void rehearseSwap(Connection connection) throws SQLException {
    try {
      rehearsal.rehearseSwap(connection);
    } catch (SQLException failure) {
      throw build.getFailures().recordIfPermanent(failure);
    }
  }

  /** The mirroring continues, so the next vote needs no lock. */
  @Override
  public synchronized void withdrawVote(TransactionHook hook)
      throws SQLException, InterruptedException {
    locks.runUnlocked(hook, _ -> {});
  }

  private Optional<Stage> readStage() throws SQLException, InterruptedException {
    Optional<Stage> stage = connections.callWithConnection(checkpoints::findStage);
    mirrored = stage.equals(Optional.of(Stage.PREPARED));
    return stage;
  }

  private void startMirroring(TransactionHook hook) throws SQLException, InterruptedException {
    BuildScheduler current = build.findScheduler();
    if (current == null
        || !current.isReady()
        || build.getFailures().getPermanentFailure() != null) {
      throw new SQLException(
          "the copy of table \"%s\" is not ready".formatted(layout.tableName()),
          SqlState.NOT_IN_PREREQUISITE_STATE);
    }
    current.runExclusively(
        () -> {
          new DirectPartitionDdl(current.getContext()).reloadMovedPartitions(current);
          new PrepareStep(current, hierarchy, build.getFailures()).prepareChange(hook);
          mirrored = true;
          // The build thread is idle here, so the interrupt closes no connection that the swap
          // needs.
          build.interruptThread();
        });
    build.stopThread();
  }

  @Override
  public synchronized void swap(TransactionHook hook, SwapGate gate)
      throws SQLException, InterruptedException {
    if (hosting.allowsDirectDdl() || connections.callWithConnection(checkpoints::isRecopy)) {
      synchronizeShadow();
      hosting.awaitDrain();
    }
    try {
      exchangeTables(hook, gate);
    } catch (ShadowIntegrity.DamagedShadowException failure) {
      abort(checkpoints::recordRecopy);
      throw createRecopyFailure(": " + failure.getMessage());
    }
    blockerSampling.close();
    build.stopThread();
  }

  private void exchangeTables(TransactionHook hook, SwapGate gate)
      throws SQLException, InterruptedException {
    SwapMethod swapMethod = hosting.getSwapMethod();
    List<String> swapStatements =
        connections.callWithConnection(checkpoints::readDefinition).swapStatements();
    AtomicReference<TransactionHook> definitionCheck = new AtomicReference<>(_ -> {});
    TransactionHook recordSwap =
        hook.andThen(
            connection ->
                checkpoints.advanceStage(connection, Set.of(Stage.PREPARED), Stage.SWAPPED));
    Action underLock =
        connection -> {
          definitionCheck.getPlain().run(connection);
          new CaptureLifecycle(layout, checkpoints).retireCapture(connection);
          runSwapStatements(connection, swapStatements);
          swapMethod.exchangeTables(connection, layout);
        };
    locks.runTransaction(
        new LockedTransaction(
            layout.getLiveTable(),
            swapMethod.getLockMode(),
            Durability.LOCAL,
            recordSwap,
            connection -> definitionCheck.set(hosting.prepareSwap(connection)),
            underLock),
        LockPolicy.terminateAfter(swapMethod.getBlockerGrace()),
        gate);
  }

  /** They name the sequences as Begin found them; a new copy derives them again. */
  private static void runSwapStatements(Connection connection, List<String> statements)
      throws SQLException {
    try {
      VerbatimSql.executeAll(connection, statements);
    } catch (SQLException failure) {
      throw SqlState.UNDEFINED_TABLE.equals(failure.getSQLState())
          ? new ShadowIntegrity.DamagedShadowException(
              "a session outside Lockstep renamed or dropped a sequence",
              List.of(SqlFailures.describeFailure(failure)))
          : failure;
    }
  }

  @Override
  public synchronized void abort(TransactionHook hook) throws SQLException, InterruptedException {
    locks.runUnlocked(
        hook,
        connection -> {
          // Only an accepted step may stop the build.
          blockerSampling.close();
          build.stopThread();
          if (checkpoints.findStage(connection).isPresent()) {
            checkpoints.advanceStage(
                connection, Set.of(Stage.BUILDING, Stage.PREPARED, Stage.ABORTED), Stage.ABORTED);
            CaptureTriggers.disableFunctions(connection, layout);
          }
        });
    mirrored = false;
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
    connections.runInTransaction(Durability.ASYNCHRONOUS, dependencies::dropTable);
    cleanup.dropObjects(outgoing.listMovedNames(), _ -> {});
  }

  @Override
  public void close() {
    blockerSampling.close();
    build.stopThread();
    connections.close();
  }

  /**
   * Follows the direct DDL since the vote, which can no longer abort the change. A modified column
   * or a damaged shadow restarts the copy; the stage records the progress of that restart.
   *
   * @throws SQLException with state 55000 while the new copy is not ready; the caller retries
   */
  private void synchronizeShadow() throws SQLException, InterruptedException {
    Stage stage =
        connections.callWithConnection(
            connection ->
                checkpoints.lockStage(
                    connection, Set.of(Stage.BUILDING, Stage.PREPARED, Stage.ABORTED)));
    // Rows that the swap's own transaction copied would be invisible to concurrent snapshots.
    if (stage == Stage.PREPARED && (!hosting.allowsDirectDdl() || hosting.followDirectDdl(true))) {
      return;
    }
    Failure failure = null;
    if (stage != Stage.BUILDING
        || !connections.callWithConnection(hierarchy::findModifiedTables).isEmpty()) {
      abort(checkpoints::recordRecopy);
      cleanup.dropObjects(
          List.of(),
          connection -> {
            createShadow(connection);
            checkpoints.recordRecopy(connection);
          });
      cleanup = new ChangeCleanup(layout, connections, checkpoints);
    } else {
      failure = build.getFailures().getPermanentFailure();
    }
    if (failure != null || !build.isRunning()) {
      build.restartThread();
    }
    BuildScheduler current = build.findScheduler();
    if (current == null || !current.isReady() || current.findVoteWait().isPresent()) {
      throw createRecopyFailure(failure == null ? "" : ": " + failure.message());
    }
    startMirroring(_ -> {});
  }

  private SQLException createRecopyFailure(String suffix) {
    return new SQLException(
        "table \"%s\" is being copied again after direct DDL%s"
            .formatted(layout.tableName(), suffix),
        SqlState.NOT_IN_PREREQUISITE_STATE);
  }

  private void createShadow(Connection connection) throws SQLException {
    try {
      Jdbc.execute(connection, WriterLocks.SET_LONG_LOCK_TIMEOUT);
      hierarchy.createShadow(connection, intent.plan(), environment);
      DependencyLocks.lockObjects(connection, layout);
      // Until the swap adds a NOT VALID constraint, the shadow does not depend on what that uses.
      if (checkpoints.readDefinition(connection).swapStatements().stream()
          .anyMatch(statement -> statement.contains("NOT VALID"))) {
        dependencies.createTable(connection);
      }
    } catch (SQLException failure) {
      throw build.getFailures().recordIfPermanent(failure);
    }
  }

  private void modifyPartition(String partitionName, Action transaction)
      throws SQLException, InterruptedException {
    build
        .loadScheduler()
        .modifyPartitions(
            partitionName::equals,
            () -> connections.runInTransaction(Durability.LOCAL, transaction));
  }

  private void runBuild() throws SQLException, InterruptedException {
    BuildScheduler current = build.loadScheduler();
    if (readStage().equals(Optional.of(Stage.BUILDING))) {
      current.runUntilInterrupted();
    } else {
      // Loads the partitions for getProgress.
      current.runExclusively(() -> {});
    }
  }

  private BuildScheduler createScheduler(BuildFailures failures)
      throws SQLException, InterruptedException {
    RowMapping mapping =
        connections.callWithConnection(
            connection ->
                checkpoints
                    .readDefinition(connection)
                    .mapping()
                    .qualifyOperators(connection, layout));
    return new BuildScheduler(
        new BuildContext(
            layout,
            connections,
            checkpoints,
            locks,
            throttle,
            mapping,
            new CopyStreams(throttle),
            environment.getSpoolDirectory(),
            new AtomicReference<>()),
        failures,
        new SuspendedPartitions(new PartitionScanner(layout, intent.plan(), connections, throttle)),
        new RemovedChecks(
            new ShadowReconciler(layout, intent.plan(), environment, connections, hierarchy)),
        intent.partitions());
  }
}
