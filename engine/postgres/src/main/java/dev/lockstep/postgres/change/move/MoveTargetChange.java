package dev.lockstep.postgres.change.move;

import dev.lockstep.core.Namespaces;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.Move;
import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.change.BuildProgress;
import dev.lockstep.postgres.change.BuildProgress.PartitionState;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeExecution;
import dev.lockstep.postgres.change.ForwardingChange;
import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.PeerServers;
import dev.lockstep.postgres.change.SessionSettings;
import dev.lockstep.postgres.change.ShardEnvironment;
import dev.lockstep.postgres.change.SwapGate;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.TargetChange;
import dev.lockstep.postgres.change.Throttle;
import dev.lockstep.postgres.change.build.context.BuildFailures;
import dev.lockstep.postgres.change.checkpoint.Checkpoints;
import dev.lockstep.postgres.change.cutover.ChangeCleanup;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;

/**
 * Adds partitions of other shards to the local change: it builds them beside the table, and
 * attaches them in the swap.
 */
public final class MoveTargetChange extends ForwardingChange implements TargetChange {
  /** Bounds the memory of the chunks that all incoming partitions are reading. */
  private static final int MAX_READ_COUNT = 8;

  private static final Duration CONNECTION_CLOSE_INTERVAL = Duration.ofMillis(100);

  private record RunningBuild(
      IncomingBuild build, Thread thread, Throttle throttle, GrowthMonitor growth) {}

  private final ChangeExecution local;
  private final Intent intent;
  private final TableLayout layout;
  private final TableLayout incomingLayout;
  private final PeerServers peers;
  private final ChangeConnections connections;
  private final Map<Integer, SourceServers> sources = new ConcurrentHashMap<>();
  private final Semaphore readPermits = new Semaphore(MAX_READ_COUNT, true);
  private final Semaphore urgentReadPermits = new Semaphore(MAX_READ_COUNT, true);
  private final Path spoolDirectory;
  private final Throttle throttle;

  private final BuildFailures failures;
  private final AtomicBoolean started = new AtomicBoolean();
  private final Thread supervisor;

  /** By new partition id. */
  private final Map<Long, RunningBuild> builds = new ConcurrentHashMap<>();

  private final Semaphore revisions = new Semaphore(0);

  /** The plan whose objects exist. */
  private volatile ChangePlan storedPlan;

  /** The new partition ids of the moves that any known plan has cancelled. */
  private final Set<Long> cancelledIds = ConcurrentHashMap.newKeySet();

  public MoveTargetChange(
      ChangeExecution local,
      ShardEnvironment environment,
      PeerServers peers,
      Intent intent,
      TableLayout layout) {
    this.local = local;
    this.intent = intent;
    this.layout = layout;
    this.peers = peers;
    this.storedPlan = intent.plan();
    this.incomingLayout =
        createLayout(Namespaces.getIncoming(intent.tableId(), intent.targetVersion()));
    this.connections =
        new ChangeConnections(
            environment, incomingLayout, new SessionSettings(intent.plan().settings()));
    this.throttle = new Throttle(environment, connections);
    this.failures = new BuildFailures(intent);
    this.spoolDirectory = environment.getSpoolDirectory();
    this.supervisor =
        Thread.ofVirtual()
            .name("build-" + incomingLayout.workNamespace())
            .unstarted(() -> failures.runWithRetries(this::superviseBuilds));
  }

  @Override
  public ChangeExecution getDelegate() {
    return local;
  }

  @Override
  public void updateMoves(ChangePlan plan) {
    plan.moves().stream()
        .filter(Move::cancelled)
        .map(Move::newPartitionId)
        .forEach(cancelledIds::add);
  }

  private List<Move> listMoves() {
    return storedPlan.listIncomingMoves(intent.shardId()).stream()
        .filter(move -> !cancelledIds.contains(move.newPartitionId()))
        .toList();
  }

  /** The moves of the submitted plan share a namespace, and each added one has its own. */
  private IncomingState getState(Move move) {
    return move.isAdded()
        ? new IncomingState(
            createLayout(
                Namespaces.getIncoming(
                    intent.tableId(), intent.targetVersion(), move.newPartitionId())))
        : new IncomingState(incomingLayout);
  }

  private TableLayout createLayout(String namespace) {
    return new TableLayout(
        layout.liveNamespace(), layout.tableName(), namespace, namespace, namespace);
  }

  private Map<IncomingState, List<Move>> groupByState(List<Move> moves) {
    return moves.stream()
        .collect(Collectors.groupingBy(this::getState, LinkedHashMap::new, Collectors.toList()));
  }

  /** See {@link IncomingBuild#drainSource}. */
  @Override
  public void drainSource(int sourceShardId, String serverRun, boolean last)
      throws SQLException, InterruptedException {
    List<Move> drained =
        listMoves().stream().filter(move -> move.getSourceShardId() == sourceShardId).toList();
    ParallelTasks.runTasks(
        drained.size(),
        index ->
            findBuild(drained.get(index))
                .orElseThrow(
                    () ->
                        new SQLException(
                            "the incoming builds have not started",
                            SqlState.NOT_IN_PREREQUISITE_STATE))
                .drainSource(serverRun, last));
  }

  @Override
  public void startBuild() {
    local.startBuild();
    if (!started.getAndSet(true)) {
      supervisor.start();
    }
  }

  @Override
  public void begin(TransactionHook hook) throws SQLException, InterruptedException {
    local.begin(hook.andThen(connection -> createObjects(connection, storedPlan, listMoves())));
  }

  @Override
  public void reviseMoves(ChangePlan plan, TransactionHook hook)
      throws SQLException, InterruptedException {
    updateMoves(plan);
    stopBuildsExcept(listMoves());
    List<Move> earlier = storedPlan.listIncomingMoves(intent.shardId());
    List<Move> added = new ArrayList<>(plan.listIncomingMoves(intent.shardId()));
    added.removeAll(earlier);
    local.reviseMoves(
        plan,
        hook.andThen(
            connection -> {
              for (Move move : earlier) {
                if (cancelledIds.contains(move.newPartitionId())) {
                  getState(move).dropPartition(connection, move);
                }
              }
              createObjects(connection, plan, added);
            }));
  }

  private void createObjects(Connection connection, ChangePlan plan, List<Move> moves)
      throws SQLException {
    try {
      for (Map.Entry<IncomingState, List<Move>> group : groupByState(moves).entrySet()) {
        group.getKey().createObjects(connection, plan, group.getValue());
      }
    } catch (SQLException failure) {
      throw failures.recordIfPermanent(failure);
    }
  }

  @Override
  public void startMoves(ChangePlan plan) {
    if (plan.moveRevision() > storedPlan.moveRevision()) {
      storedPlan = plan;
      revisions.release();
    }
    local.startMoves(plan);
  }

  private void superviseBuilds() throws SQLException, InterruptedException {
    while (listMoves().isEmpty()) {
      revisions.acquire();
    }
    try {
      while (failures.getPermanentFailure() == null) {
        startBuilds();
        var _ = revisions.tryAcquire(GrowthMonitor.SAMPLE_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
        stopBuildsExcept(listMoves());
        throttle.getDiskGuard().checkReserve();
        recordGrowth();
      }
    } finally {
      stopBuildsExcept(List.of());
    }
  }

  /** The monitor keeps a build from starting after a revision has stopped the cancelled ones. */
  private synchronized void startBuilds() throws SQLException, InterruptedException {
    List<Move> missing = listMoves().stream().filter(move -> findBuild(move).isEmpty()).toList();
    for (Map.Entry<IncomingState, List<Move>> group : groupByState(missing).entrySet()) {
      MoveTemplate template = connections.callWithConnection(group.getKey()::readTemplate);
      group
          .getValue()
          .forEach(move -> builds.put(move.newPartitionId(), startPartition(move, template)));
    }
  }

  private RunningBuild startPartition(Move move, MoveTemplate template) {
    SourcePartition source =
        new SourcePartition(
            createRowSource(move),
            layout,
            move,
            template,
            new CaptureOwnership(layout, storedPlan));
    Throttle buildThrottle = isBusiest(move) ? throttle.createSibling() : throttle;
    IncomingBuild build =
        new IncomingBuild(
            new IncomingContext(
                source,
                getState(move),
                connections,
                buildThrottle,
                spoolDirectory,
                peers::confirmReplication));
    GrowthMonitor growth = new GrowthMonitor(source, build);
    growth.start();
    Thread thread =
        Thread.ofVirtual()
            .name("build-" + move.partition().name())
            .start(() -> failures.runWithRetries(build::buildPartition));
    return new RunningBuild(build, thread, buildThrottle, growth);
  }

  private void recordGrowth() throws InterruptedException {
    Map<Throttle, Double> rates = new HashMap<>();
    builds
        .values()
        .forEach(
            running -> rates.merge(running.throttle(), running.growth().getRate(), Double::sum));
    for (Map.Entry<Throttle, Double> rate : rates.entrySet()) {
      rate.getKey().recordGrowth(rate.getValue());
      rate.getKey().renewPriority();
    }
  }

  private RemoteRowSource createRowSource(Move move) {
    List<Move> sourceMoves = storedPlan.listOutgoingMoves(move.getSourceShardId());
    return new RemoteRowSource(
        sources.computeIfAbsent(
            move.getSourceShardId(),
            shardId ->
                new SourceServers(
                    peers, shardId, incomingLayout, new SessionSettings(intent.plan().settings()))),
        layout.qualifyLive(move.partition().name()),
        isBusiest(move) ? urgentReadPermits : readPermits,
        Math.max(1, sourceMoves.size()),
        isBusiest(move),
        move.isAdded());
  }

  /** The submitted plan lists a source's busiest partition first, whichever target it has now. */
  private boolean isBusiest(Move move) {
    return intent.plan().moves().stream()
        .filter(
            planned -> !planned.isAdded() && planned.getSourceShardId() == move.getSourceShardId())
        .limit(1)
        .anyMatch(planned -> planned.partition().partitionId() == move.partition().partitionId());
  }

  private synchronized void stopBuildsExcept(List<Move> retained) {
    Map<Long, RunningBuild> stopped = new HashMap<>(builds);
    retained.forEach(move -> stopped.remove(move.newPartitionId()));
    stopped.values().forEach(running -> running.growth().close());
    ParallelTasks.stopThreads(stopped.values().stream().map(RunningBuild::thread).toList());
    builds.keySet().removeAll(stopped.keySet());
  }

  private Optional<IncomingBuild> findBuild(Move move) {
    return Optional.ofNullable(builds.get(move.newPartitionId())).map(RunningBuild::build);
  }

  private Optional<String> findThrottleWait(Move move) {
    return Optional.ofNullable(builds.get(move.newPartitionId()))
        .filter(running -> running.build().getPhase().isRunning())
        .map(RunningBuild::throttle)
        .flatMap(buildThrottle -> buildThrottle.findWait().or(buildThrottle::findGrantLimit));
  }

  @Override
  public BuildProgress getProgress() {
    BuildProgress progress = local.getProgress();
    Map<String, PartitionState> partitions = new HashMap<>(progress.partitions());
    String wait = null;
    for (Move move : listMoves()) {
      Optional<IncomingBuild> build = findBuild(move);
      build.ifPresent(running -> partitions.put(move.partition().name(), running.getState()));
      if (build.filter(IncomingBuild::isReady).isEmpty()) {
        wait =
            throttle
                .getDiskGuard()
                .findWait()
                .or(failures::findRetryReason)
                .or(() -> findThrottleWait(move))
                .orElse(
                    "partition %s of shard %d"
                        .formatted(move.partition().name(), move.getSourceShardId()));
      }
    }
    BuildProgress.Failure failure =
        progress.failure() != null ? progress.failure() : failures.getPermanentFailure();
    return new BuildProgress(
        progress.ready() && failure == null && wait == null,
        failure,
        progress.waitingFor() != null ? progress.waitingFor() : wait,
        partitions);
  }

  @Override
  public void setControls(ChangeControls controls) {
    local.setControls(controls);
    throttle.setControls(controls);
  }

  @Override
  public void prepare(TransactionHook hook) throws SQLException, InterruptedException {
    local.prepare(
        hook.andThen(
            connection -> {
              for (Map.Entry<IncomingState, List<Move>> group :
                  groupByState(listMoves()).entrySet()) {
                group.getKey().recordVote(connection, group.getValue());
                try {
                  group
                      .getKey()
                      .rehearseAttachment(connection, group.getValue(), intent.plan(), layout);
                } catch (SQLException failure) {
                  throw failures.recordIfPermanent(failure);
                }
              }
            }));
  }

  @Override
  public void withdrawVote(TransactionHook hook) throws SQLException, InterruptedException {
    local.withdrawVote(
        hook.andThen(
            connection -> {
              for (Map.Entry<IncomingState, List<Move>> group :
                  groupByState(listMoves()).entrySet()) {
                group.getKey().setVoted(connection, group.getValue(), false);
              }
            }));
  }

  @Override
  public void swap(TransactionHook hook, SwapGate gate) throws SQLException, InterruptedException {
    stopBuilds();
    local.swap(
        hook.andBeforeCommit(
            connection -> {
              for (Map.Entry<IncomingState, List<Move>> group :
                  groupByState(listMoves()).entrySet()) {
                group.getKey().attachPartitions(connection, group.getValue(), intent.tableId());
              }
            }),
        gate);
  }

  @Override
  public void cleanUp() throws SQLException, InterruptedException {
    stopBuilds();
    sources.values().forEach(SourceServers::close);
    List<Move> received =
        storedPlan.moves().stream()
            .filter(move -> move.targetShardId() == intent.shardId())
            .toList();
    if (!received.isEmpty()) {
      Thread.sleep(ChangeCleanup.HANDOFF_RECOVERY_TIME);
    }
    // An exiting backend unmaps the shared buffers that it has used.
    while (connections.closeIdleConnection()) {
      Thread.sleep(CONNECTION_CLOSE_INTERVAL);
    }
    for (IncomingState state : groupByState(received).keySet()) {
      new ChangeCleanup(layout, connections, new Checkpoints(layout))
          .dropNamespace(state.layout().shadowNamespace(), _ -> {});
    }
    local.cleanUp();
  }

  @Override
  public void abort(TransactionHook hook) throws SQLException, InterruptedException {
    local.abort(hook.andThen(_ -> stopBuilds()));
  }

  @Override
  public void close() {
    stopBuilds();
    sources.values().forEach(SourceServers::close);
    connections.close();
    local.close();
  }

  private void stopBuilds() {
    if (started.getAndSet(true)) {
      ParallelTasks.stopThreads(List.of(supervisor));
    }
  }
}
