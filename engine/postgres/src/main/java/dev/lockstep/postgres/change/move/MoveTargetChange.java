package dev.lockstep.postgres.change.move;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.Namespaces;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.change.BuildProgress;
import dev.lockstep.postgres.change.BuildProgress.PartitionState;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeExecution;
import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.PeerServers;
import dev.lockstep.postgres.change.SessionSettings;
import dev.lockstep.postgres.change.ShardEnvironment;
import dev.lockstep.postgres.change.SwapGate;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.Throttle;
import dev.lockstep.postgres.change.build.context.BuildFailures;
import dev.lockstep.postgres.change.checkpoint.Checkpoints;
import dev.lockstep.postgres.change.cutover.ChangeCleanup;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/**
 * Adds partitions of other shards to the local change: it builds them beside the table, and
 * attaches them in the swap.
 */
public final class MoveTargetChange implements ChangeExecution {
  /** Bounds the memory of the chunks that all incoming partitions are reading. */
  private static final int MAX_READ_COUNT = 8;

  private static final Duration CONNECTION_CLOSE_INTERVAL = Duration.ofMillis(100);

  private record RunningBuild(
      IncomingBuild build, Thread thread, Throttle throttle, GrowthMonitor growth) {}

  private final ChangeExecution local;
  private final Intent intent;
  private final TableLayout layout;
  private final IncomingState state;
  private final ChangeConnections connections;
  private final Map<Integer, SourceServers> sources = new HashMap<>();
  private final Semaphore readPermits = new Semaphore(MAX_READ_COUNT, true);
  private final Semaphore urgentReadPermits = new Semaphore(MAX_READ_COUNT, true);
  private final Path spoolDirectory;
  private final Throttle throttle;
  private final BooleanSupplier replicationConfirmation;
  private final BuildFailures failures;
  private final AtomicBoolean started = new AtomicBoolean();
  private final Thread supervisor;

  /** By new partition id. */
  private final Map<Long, RunningBuild> builds = new ConcurrentHashMap<>();

  private volatile List<Move> moves;

  public MoveTargetChange(
      ChangeExecution local,
      ShardEnvironment environment,
      PeerServers peers,
      Intent intent,
      TableLayout layout) {
    this.local = local;
    this.intent = intent;
    this.layout = layout;
    String namespace = Namespaces.getIncoming(intent.tableId(), intent.targetVersion());
    this.state =
        new IncomingState(
            new TableLayout(
                layout.liveNamespace(), layout.tableName(), namespace, namespace, namespace));
    SessionSettings settings = new SessionSettings(intent.plan().settings());
    this.connections = new ChangeConnections(environment, state.layout(), settings);
    this.throttle = new Throttle(environment, connections);
    this.replicationConfirmation = peers::confirmReplication;
    this.failures = new BuildFailures(intent);
    this.moves = intent.plan().listMoves(intent.shardId());
    this.spoolDirectory = environment.getSpoolDirectory();
    for (Move move : moves) {
      sources.computeIfAbsent(
          move.getSourceShardId(),
          shardId -> new SourceServers(peers, shardId, state.layout(), settings));
    }
    this.supervisor =
        Thread.ofVirtual()
            .name("build-" + namespace)
            .unstarted(() -> failures.runWithRetries(this::superviseBuilds));
  }

  /** Adopts the cancellations in the current {@code plan}. Never blocks. */
  public void updateMoves(ChangePlan plan) {
    moves = plan.listMoves(intent.shardId());
  }

  /** Copies the remaining writes of a source. See {@link IncomingBuild#drainSource}. */
  public void drainSource(int sourceShardId, String serverRun, boolean last)
      throws SQLException, InterruptedException {
    List<Move> drained =
        moves.stream().filter(move -> move.getSourceShardId() == sourceShardId).toList();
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
  public void begin(TransactionHook hook) throws SQLException, InterruptedException {
    local.begin(
        hook.andThen(
            connection -> {
              try {
                state.createObjects(connection, intent.plan(), moves);
              } catch (SQLException failure) {
                throw failures.recordIfPermanent(failure);
              }
            }));
  }

  @Override
  public void startBuild() {
    local.startBuild();
    if (!started.getAndSet(true)) {
      supervisor.start();
    }
  }

  private void superviseBuilds() throws SQLException, InterruptedException {
    MoveTemplate template = connections.callWithConnection(state::readTemplate);
    try {
      for (Move move : moves) {
        builds.put(move.newPartitionId(), startPartition(move, template));
      }
      while (failures.getPermanentFailure() == null) {
        Thread.sleep(GrowthMonitor.SAMPLE_INTERVAL);
        stopBuildsExcept(moves);
        throttle.getDiskGuard().checkReserve();
        recordGrowth();
      }
    } finally {
      stopBuildsExcept(List.of());
    }
  }

  private RunningBuild startPartition(Move move, MoveTemplate template) {
    SourcePartition source = new SourcePartition(createRowSource(move), layout, move, template);
    Throttle buildThrottle = isBusiest(move) ? throttle.createSibling() : throttle;
    IncomingBuild build =
        new IncomingBuild(
            new IncomingContext(
                source,
                state,
                connections,
                buildThrottle,
                spoolDirectory,
                replicationConfirmation));
    GrowthMonitor growth =
        new GrowthMonitor(source, () -> build.getState().phase() != PartitionPhase.READY);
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
    List<Move> sourceMoves = intent.plan().listMoves(move.getSourceShardId());
    return new RemoteRowSource(
        requireNonNull(sources.get(move.getSourceShardId())),
        layout.qualifyLive(move.partition().name()),
        isBusiest(move) ? urgentReadPermits : readPermits,
        Math.max(1, sourceMoves.size()),
        isBusiest(move));
  }

  /** The plan lists a source's busiest partition first. */
  private boolean isBusiest(Move move) {
    return intent.plan().listMoves(move.getSourceShardId()).indexOf(move) <= 0;
  }

  private void stopBuildsExcept(List<Move> retained) {
    Map<Long, RunningBuild> stopped = new HashMap<>(builds);
    retained.forEach(move -> stopped.remove(move.newPartitionId()));
    stopped.values().forEach(running -> running.growth().close());
    ParallelTasks.stopThreads(stopped.values().stream().map(RunningBuild::thread).toList());
  }

  private Optional<IncomingBuild> findBuild(Move move) {
    return Optional.ofNullable(builds.get(move.newPartitionId())).map(RunningBuild::build);
  }

  @Override
  public BuildProgress getProgress() {
    BuildProgress progress = local.getProgress();
    Map<String, PartitionState> partitions = new HashMap<>(progress.partitions());
    String wait = null;
    for (Move move : moves) {
      Optional<IncomingBuild> build = findBuild(move);
      build.ifPresent(running -> partitions.put(move.partition().name(), running.getState()));
      if (build.filter(IncomingBuild::isReady).isEmpty()) {
        wait =
            throttle
                .getDiskGuard()
                .findWait()
                .or(failures::findRetryReason)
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
              state.recordVote(connection, moves);
              try {
                state.rehearseAttachment(connection, moves, intent.plan(), layout);
              } catch (SQLException failure) {
                throw failures.recordIfPermanent(failure);
              }
            }));
  }

  @Override
  public boolean excludesReaders() {
    return local.excludesReaders();
  }

  @Override
  public void withdrawVote(TransactionHook hook) throws SQLException, InterruptedException {
    local.withdrawVote(hook.andThen(connection -> state.setVoted(connection, moves, false)));
  }

  @Override
  public void swap(TransactionHook hook, SwapGate gate) throws SQLException, InterruptedException {
    stopBuilds();
    local.swap(
        hook.andBeforeCommit(
            connection -> state.attachPartitions(connection, moves, intent.tableId())),
        gate);
  }

  @Override
  public void abort(TransactionHook hook) throws SQLException, InterruptedException {
    local.abort(hook.andThen(_ -> stopBuilds()));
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
    stopBuilds();
    sources.values().forEach(SourceServers::close);
    Thread.sleep(ChangeCleanup.HANDOFF_RECOVERY_TIME);
    // An exiting backend unmaps the shared buffers that it has used.
    while (connections.closeIdleConnection()) {
      Thread.sleep(CONNECTION_CLOSE_INTERVAL);
    }
    new ChangeCleanup(layout, connections, new Checkpoints(layout))
        .dropNamespace(state.layout().shadowNamespace(), _ -> {});
    local.cleanUp();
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
