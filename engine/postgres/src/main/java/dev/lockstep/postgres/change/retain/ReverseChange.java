package dev.lockstep.postgres.change.retain;

import dev.lockstep.common.PeriodicTask;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.InvalidRow;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.change.BuildProgress;
import dev.lockstep.postgres.change.BuildProgress.PartitionState;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.ChangeExecution;
import dev.lockstep.postgres.change.DiskGuard;
import dev.lockstep.postgres.change.LockPolicy;
import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.PeerServers;
import dev.lockstep.postgres.change.SessionSettings;
import dev.lockstep.postgres.change.ShardEnvironment;
import dev.lockstep.postgres.change.SourceChange;
import dev.lockstep.postgres.change.SwapBlockerMonitor;
import dev.lockstep.postgres.change.SwapGate;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.TargetChange;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.WriterLocks.LockedTransaction;
import dev.lockstep.postgres.change.build.context.BuildFailures;
import dev.lockstep.postgres.change.capture.CaptureTriggers;
import dev.lockstep.postgres.change.checkpoint.Checkpoints;
import dev.lockstep.postgres.change.cutover.ChangeCleanup;
import dev.lockstep.postgres.change.cutover.NamespaceSwap;
import dev.lockstep.postgres.change.cutover.OwnedHosting;
import dev.lockstep.postgres.change.cutover.SwapMethod;
import dev.lockstep.postgres.change.move.DirectWriteFence;
import dev.lockstep.postgres.change.retain.RetentionState.PartitionRecord;
import dev.lockstep.postgres.change.retain.RetentionState.Stage;
import dev.lockstep.postgres.state.CatalogRecords;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Keeps the old tables of a committed copy current, and swaps them back. A {@link RetainingChange}
 * has begun it. Steps synchronize on the instance.
 *
 * <p>It never mirrors a write, because the old schema may reject the row. So every shard hands off
 * as the source of a move does: the COMMIT follows a last replay behind a closed gate.
 */
@SuppressWarnings("InlineFormatString") // The SQL template is too long to inline.
public final class ReverseChange implements ChangeExecution, SourceChange, TargetChange {
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(1);
  private static final Set<Stage> OPEN_STAGES = Set.of(Stage.CAPTURING, Stage.REPLAYING);

  private static final String QUERY_UNAPPLIED_WRITE =
      """
      SELECT EXISTS (SELECT FROM %s) OR EXISTS (SELECT FROM %s, LATERAL (
        SELECT FROM %s WHERE partition_oid = live_oid::oid ORDER BY position LIMIT 1) entry WHERE has_retained_table)
      """;

  private final Intent intent;
  private final TableLayout layout;
  private final ChangeConnections connections;
  private final WriterLocks locks;
  private final RetentionState state;
  private final RetainedTables tables;
  private final RetentionMonitor monitor;
  private final DirectWriteFence fence;
  private final SwapMethod swapMethod = new NamespaceSwap();
  private final SwapBlockerMonitor blockers;
  private final ChangeCleanup cleanup;
  private final BuildFailures failures;

  /** By the shard of the live partitions. */
  private final Map<Integer, LogFollower> followers = new TreeMap<>();

  private final List<Thread> threads = new ArrayList<>();
  private final PeriodicTask maintenance;
  private final AtomicBoolean started = new AtomicBoolean();

  /** The latest plan, which has the new partition ids and the cancelled moves. */
  private volatile ChangePlan plan;

  public ReverseChange(
      ShardEnvironment environment, PeerServers peers, Intent intent, TableLayout layout) {
    SessionSettings settings = new SessionSettings(intent.plan().settings());
    this.intent = intent;
    this.plan = intent.plan();
    this.layout = layout;
    this.connections = new ChangeConnections(environment, layout, settings);
    this.locks = new WriterLocks(connections);
    this.state = new RetentionState(layout);
    this.tables = new RetainedTables(state);
    this.monitor = new RetentionMonitor(connections, state);
    this.fence = new DirectWriteFence(layout);
    this.blockers = new OwnedHosting(layout).createBlockerMonitor(Strategy.COPY);
    this.cleanup = new ChangeCleanup(layout, connections, new Checkpoints(layout));
    this.failures = new BuildFailures(intent);
    followers.put(intent.shardId(), new LogFollower(connections, state, null));
    for (Move move : plan.listIncomingMoves(intent.shardId())) {
      followers.computeIfAbsent(
          move.getSourceShardId(), shardId -> createRemoteFollower(shardId, peers, settings));
    }
    Thread.Builder builder = Thread.ofVirtual().name("retention-" + layout.workNamespace());
    followers.values().forEach(follower -> threads.add(builder.unstarted(follower::followLog)));
    DiskGuard diskGuard = new DiskGuard(environment, connections);
    threads.add(builder.unstarted(() -> failures.runWithRetries(() -> guardDisk(diskGuard))));
    this.maintenance =
        new PeriodicTask(
            "maintenance of " + layout.workNamespace(),
            MAINTENANCE_INTERVAL,
            () -> {
              monitor.takeSample();
              connections.runInTransaction(Durability.LOCAL, this::dropCancelledPartitions);
            });
  }

  private LogFollower createRemoteFollower(
      int shardId, PeerServers peers, SessionSettings settings) {
    return new LogFollower(
        connections,
        state,
        new LogFollower.RemoteShard(
            shardId,
            peers.createConnections(shardId, layout, settings),
            () ->
                plan.listIncomingMoves(intent.shardId()).stream()
                    .filter(move -> move.getSourceShardId() == shardId)
                    .toList(),
            peers::confirmReplication));
  }

  /** A full disk is the only failure that ends the retention. */
  private static void guardDisk(DiskGuard diskGuard) throws SQLException, InterruptedException {
    while (true) {
      diskGuard.checkReserve();
      Thread.sleep(MAINTENANCE_INTERVAL);
    }
  }

  @Override
  public void begin(TransactionHook hook) throws SQLException {
    throw new SQLException(
        "this shard did not retain the tables that change %s swaps back"
            .formatted(intent.changeId()),
        SqlState.DATA_CORRUPTED);
  }

  @Override
  public void startBuild() {
    synchronized (threads) {
      if (!started.getAndSet(true)) {
        threads.forEach(Thread::start);
        maintenance.start();
      }
    }
  }

  private void stopBuild() {
    synchronized (threads) {
      started.set(true);
      maintenance.close();
      ParallelTasks.stopThreads(threads);
    }
  }

  @Override
  public BuildProgress getProgress() {
    String wait =
        followers.values().stream()
            .flatMap(follower -> follower.findWait().stream())
            .findFirst()
            .orElse(null);
    PartitionState current =
        new PartitionState(wait == null ? PartitionPhase.READY : PartitionPhase.CATCHING_UP, 0, 0);
    Map<String, PartitionState> partitions = new HashMap<>();
    monitor.getPartitionNames().forEach(name -> partitions.put(name, current));
    followers.values().stream()
        .flatMap(follower -> follower.getRejectedRows().stream())
        .collect(Collectors.groupingBy(InvalidRow::partition))
        .forEach((name, rows) -> partitions.put(name, current.withInvalidRows(rows)));
    BuildProgress.Failure failure = failures.getPermanentFailure();
    return new BuildProgress(failure == null && wait == null, failure, wait, partitions);
  }

  @Override
  public long getRetainedBytes() {
    return monitor.getRetainedBytes();
  }

  /** A pause or a rate limit would only grow the log. */
  @Override
  public void setControls(ChangeControls controls) {}

  @Override
  public void updateMoves(ChangePlan latest) {
    plan = latest;
  }

  /** Drops the retained tables of the partitions that were dropped on other shards. */
  private void dropCancelledPartitions(Connection connection) throws SQLException {
    Set<String> names =
        plan.moves().stream()
            .filter(move -> move.cancelled() && move.targetShardId() == intent.shardId())
            .map(move -> move.partition().name())
            .collect(Collectors.toSet());
    Predicate<PartitionRecord> isCancelled =
        partition -> partition.liveOid() == 0 && names.contains(partition.name());
    if (!names.isEmpty() && state.readPartitions(connection).stream().anyMatch(isCancelled)) {
      state.lockChange(connection);
      for (PartitionRecord partition : state.readPartitions(connection)) {
        if (isCancelled.test(partition)) {
          tables.dropPartition(connection, partition.name());
        }
      }
    }
  }

  @Override
  public synchronized void prepare(TransactionHook hook) throws SQLException, InterruptedException {
    for (LogFollower follower : followers.values()) {
      follower.checkNoRejectedRow();
    }
    locks.runUnlocked(
        hook,
        connection -> {
          state.advanceStage(connection, Set.of(Stage.REPLAYING), Stage.REPLAYING);
          dropCancelledPartitions(connection);
          tables.checkPartitions(connection);
          blockers.checkUnblocked(connection, swapMethod.getLockMode(), false);
        });
  }

  @Override
  public String readServerRun() throws SQLException, InterruptedException {
    return SourceChange.readServerRun(connections);
  }

  @Override
  public void stopWriters(SwapGate gate) throws SQLException, InterruptedException {
    locks.runTransaction(
        new LockedTransaction(
            layout.getLiveTable(),
            "SHARE",
            Durability.ASYNCHRONOUS,
            connection -> fence.refuseWrites(connection, "its change is being reverted"),
            tables::checkPartitions,
            _ -> {}),
        LockPolicy.terminateAfter(Duration.ZERO),
        gate);
  }

  /** {@code sourceShardId} can be this shard. Throws 55000 if the old schema rejects a row. */
  @Override
  public void drainSource(int sourceShardId, String serverRun, boolean last)
      throws SQLException, InterruptedException {
    LogFollower follower = followers.get(sourceShardId);
    if (follower != null) {
      follower.drainLog(serverRun);
    } else if (plan.listIncomingMoves(intent.shardId()).stream()
        .anyMatch(move -> move.getSourceShardId() == sourceShardId)) {
      throw new SQLException(
          "this shard does not follow the log of shard " + sourceShardId, SqlState.INTERNAL_ERROR);
    }
  }

  @Override
  public synchronized void withdrawVote(TransactionHook hook)
      throws SQLException, InterruptedException {
    locks.runUnlocked(hook, fence::allowWrites);
  }

  @Override
  public synchronized void swap(TransactionHook hook, SwapGate gate)
      throws SQLException, InterruptedException {
    stopBuild();
    List<String> statements = connections.callWithConnection(tables::buildSwapStatements);
    locks.runTransaction(
        new LockedTransaction(
            layout.getLiveTable(),
            swapMethod.getLockMode(),
            Durability.LOCAL,
            hook,
            connection -> {
              state.advanceStage(connection, Set.of(Stage.REPLAYING), Stage.SWAPPED);
              dropCancelledPartitions(connection);
              tables.checkPartitions(connection);
            },
            connection -> {
              checkDrained(connection);
              RetentionCapture.refuseWrites(connection, layout);
              VerbatimSql.executeAll(connection, statements);
              swapMethod.exchangeTables(connection, layout);
              recordMoves(connection);
            }),
        LockPolicy.terminateAfter(swapMethod.getBlockerGrace()),
        gate);
  }

  /** The handoff has applied every write, and none can follow it. */
  private void checkDrained(Connection connection) throws SQLException {
    String query =
        QUERY_UNAPPLIED_WRITE.formatted(
            state.getPendingTable(), state.getPartitionTable(), state.getLogTable());
    if (VerbatimSql.queryOne(
        connection, ReverseStatements.USE_INDEX_SCANS + query, row -> row.getBoolean(1))) {
      throw new SQLException(
          "the retained tables lack a write that followed the handoff: see %s and %s"
              .formatted(state.getLogTable(), state.getPendingTable()),
          SqlState.NOT_IN_PREREQUISITE_STATE);
    }
  }

  /** The old hierarchy has exactly the partitions that the shard had before the retained change. */
  private void recordMoves(Connection connection) throws SQLException {
    ChangePlan latest = plan;
    for (Move move : latest.listOutgoingMoves(intent.shardId())) {
      CatalogRecords.deletePartition(connection, move.partition().partitionId());
    }
    for (Move move : latest.listIncomingMoves(intent.shardId())) {
      CatalogRecords.insertPartition(connection, intent.tableId(), move.getMovedPartition());
    }
  }

  @Override
  public synchronized void abort(TransactionHook hook) throws SQLException, InterruptedException {
    locks.runUnlocked(
        hook,
        connection -> {
          stopBuild();
          if (state.findStage(connection).isPresent()) {
            state.advanceStage(connection, OPEN_STAGES, Stage.ABORTED);
            CaptureTriggers.disableFunctions(connection, layout);
          }
        });
  }

  @Override
  public synchronized void addPartition(String partitionName, TransactionHook hook)
      throws SQLException, InterruptedException {
    connections.runInTransaction(
        Durability.LOCAL,
        connection -> {
          state.lockChange(connection);
          // The new partition can have the name or the bounds of such a table.
          dropCancelledPartitions(connection);
          hook.run(connection);
          tables.addPartition(connection, partitionName);
        });
  }

  @Override
  public synchronized void dropPartition(String partitionName, TransactionHook hook)
      throws SQLException, InterruptedException {
    Optional<PartitionRecord> dropped =
        connections.callInTransaction(
            Durability.LOCAL,
            connection -> {
              // These waits precede the hook, whose lock blocks clients.
              state.lockChange(connection);
              Optional<PartitionRecord> removed = tables.dropPartition(connection, partitionName);
              hook.run(connection);
              return removed;
            });
    if (dropped.isPresent()) {
      monitor.discardEntries(dropped.get().liveOid());
    }
  }

  @Override
  public synchronized void cleanUp() throws SQLException, InterruptedException {
    stopBuild();
    Stage stage = connections.callWithConnection(state::findStage).orElse(null);
    if (stage == null) {
      return;
    }
    if (stage != Stage.SWAPPED && stage != Stage.ABORTED) {
      throw new SQLException(
          "change %s has the stage %s, expected SWAPPED or ABORTED"
              .formatted(intent.changeId(), stage),
          SqlState.NOT_IN_PREREQUISITE_STATE);
    }
    String namespace =
        stage == Stage.SWAPPED ? layout.retiredNamespace() : layout.shadowNamespace();
    cleanup.dropLargePartitions(namespace, stage == Stage.SWAPPED && !plan.moves().isEmpty());
    cleanup.dropNamespace(namespace, _ -> {});
    cleanup.dropTriggers();
    cleanup.dropNamespace(layout.workNamespace(), _ -> {});
  }

  @Override
  public void close() {
    stopBuild();
    followers.values().forEach(LogFollower::close);
    connections.close();
  }
}
