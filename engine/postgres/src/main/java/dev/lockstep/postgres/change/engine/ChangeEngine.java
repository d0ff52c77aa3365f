package dev.lockstep.postgres.change.engine;

import dev.lockstep.core.Namespaces;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.ObjectDifference;
import dev.lockstep.core.model.Repack;
import dev.lockstep.core.model.Retention;
import dev.lockstep.core.model.ShardEstimate;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeExecution;
import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.PeerServers;
import dev.lockstep.postgres.change.SessionSettings;
import dev.lockstep.postgres.change.ShardEnvironment;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.TableMasks;
import dev.lockstep.postgres.change.adopted.AdoptedHosting;
import dev.lockstep.postgres.change.check.DataChecks;
import dev.lockstep.postgres.change.check.SchemaComparison;
import dev.lockstep.postgres.change.copy.CopyAndSwapChange;
import dev.lockstep.postgres.change.cutover.OwnedHosting;
import dev.lockstep.postgres.change.cutover.TableHosting;
import dev.lockstep.postgres.change.inplace.InPlaceChange;
import dev.lockstep.postgres.change.inplace.ReplaceableChange;
import dev.lockstep.postgres.change.inplace.StrategySelector;
import dev.lockstep.postgres.change.inverse.PartitionObjectCheck;
import dev.lockstep.postgres.change.move.MoveSourceChange;
import dev.lockstep.postgres.change.move.MoveTargetChange;
import dev.lockstep.postgres.change.move.MoveTemplate;
import dev.lockstep.postgres.change.move.PlacementChange;
import dev.lockstep.postgres.change.plan.ChangeEstimator;
import dev.lockstep.postgres.change.plan.ChangePlanner;
import dev.lockstep.postgres.change.plan.NewDependencies;
import dev.lockstep.postgres.change.repack.RepackChange;
import dev.lockstep.postgres.change.retain.RetainingChange;
import dev.lockstep.postgres.change.retain.ReverseChange;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/** Plans schema changes and opens them on one shard. Thread-safe. */
public final class ChangeEngine {
  private final ShardEnvironment environment;
  private final DataChecks dataChecks;
  private final TableMasks masks = new TableMasks();

  public ChangeEngine(ShardEnvironment environment) {
    this.environment = environment;
    this.dataChecks = new DataChecks(environment);
  }

  /** Returns why this shard's bulk work is only paced, and not isolated. */
  public Optional<String> findIsolationProblem() {
    return environment.getBackendIsolation().findProblem();
  }

  public DataChecks getDataChecks() {
    return dataChecks;
  }

  /** Returns what {@code plan} does to the table's columns, constraints and indexes. */
  public List<ObjectDifference> listDifferences(TableLayout layout, ChangePlan plan)
      throws SQLException, InterruptedException {
    try (ChangeConnections connections =
        new ChangeConnections(environment, layout, new SessionSettings(plan.settings()))) {
      return connections.callWithConnection(
          connection -> SchemaComparison.listDifferences(connection, layout, plan));
    }
  }

  /** Returns the masks of the open changes. */
  public TableMasks getTableMasks() {
    return masks;
  }

  /**
   * Runs {@code statements} on an empty copy of the table and rolls back. One shard plans for all:
   * the plan holds constants that must be equal everywhere.
   *
   * @param layout only its live namespace and table name are used
   * @param settings the client's session settings; those that affect no value are ignored
   * @throws SQLException with PostgreSQL's state for invalid DDL, or 0A000 for unsafe DDL
   */
  public ChangePlan planChange(
      TableLayout layout, List<String> statements, Map<String, String> settings, Strategy strategy)
      throws SQLException {
    ChangePlan copyPlan = new ChangePlanner(environment).planChange(layout, statements, settings);
    ChangePlan plan = StrategySelector.selectStrategy(environment, layout, copyPlan, strategy);
    Optional<String> retention = Retention.findSetting(settings);
    return retention.isEmpty()
        ? plan
        : RetentionPlanner.planRetention(environment, layout, plan, strategy, retention.get());
  }

  /**
   * Returns the size of the work on this shard, and the sessions that would delay it.
   *
   * @throws SQLException with state 0A000 if {@code plan} is in place and this shard's partitions
   *     require a copy
   */
  public ShardEstimate estimateChange(int shardId, TableLayout layout, ChangePlan plan)
      throws SQLException, InterruptedException {
    Repack repack = plan.repack();
    if (repack != null) {
      return RepackChange.estimateRepack(environment, shardId, layout, repack);
    } else if (plan.statements().isEmpty()) {
      return ChangeEstimator.estimateTarget(environment, shardId);
    }
    // Each uses its own empty copy. A failed check takes precedence over a failed estimate.
    FutureTask<ShardEstimate> estimate =
        new FutureTask<>(() -> ChangeEstimator.estimateChange(environment, shardId, layout, plan));
    Thread estimator = Thread.ofVirtual().name("estimate-" + layout.tableName()).start(estimate);
    try {
      NewDependencies.checkShard(environment, shardId, layout, plan);
      StrategySelector.checkPartitions(environment, layout, plan);
      if (plan.retention() != null && !plan.retainsTables()) {
        try (Connection connection = environment.openConnection()) {
          PartitionObjectCheck.checkPartitions(connection, layout, plan);
        }
      }
      return estimate.get();
    } catch (ExecutionException failure) {
      throw ParallelTasks.unwrapFailure(failure);
    } finally {
      ParallelTasks.stopThreads(List.of(estimator));
    }
  }

  /**
   * Opens this shard's whole part of a change: the local build, its moves and its retention.
   *
   * @param adoptedNamespace the namespace of an adopted table, or null
   */
  public ChangeExecution openExecution(
      Intent intent, @Nullable String adoptedNamespace, PeerServers peers) throws SQLException {
    ChangePlan plan = intent.plan();
    TableLayout layout = getLayout(intent, adoptedNamespace);
    if (plan.restoresTables()) {
      return new ReverseChange(environment, peers, intent, layout);
    }
    ChangeExecution execution =
        plan.isTarget(intent.shardId()) || plan.isScheduled()
            ? openTargetChange(intent, peers)
            : openChange(intent.withShardPlan(), adoptedNamespace);
    return plan.retainsTables()
        ? new RetainingChange(execution, environment, intent, layout)
        : execution;
  }

  /**
   * Opens the change that {@code intent} describes, at whatever point it has reached.
   *
   * @param adoptedNamespace the namespace of an adopted table, or null
   */
  public ChangeExecution openChange(Intent intent, @Nullable String adoptedNamespace)
      throws SQLException {
    TableLayout layout = getLayout(intent, adoptedNamespace);
    SessionSettings settings = new SessionSettings(intent.plan().settings());
    ChangeConnections connections = new ChangeConnections(environment, layout, settings);
    if (intent.plan().repack() != null) {
      return new RepackChange(environment, intent, layout, connections);
    } else if (intent.plan().statements().isEmpty()) {
      PlacementChange placement = new PlacementChange(intent, layout, connections);
      return intent.plan().isSource(intent.shardId())
          ? new MoveSourceChange(placement, environment, intent, layout, connections)
          : placement;
    }
    TableHosting hosting =
        adoptedNamespace == null
            ? new OwnedHosting(layout)
            : new AdoptedHosting(environment, intent.plan(), layout, connections);
    CopyAndSwapChange copy =
        new CopyAndSwapChange(environment, intent, layout, connections, hosting);
    // A source of the submitted plan keeps no partition, and its busy table gets no early object.
    boolean copies =
        intent.plan().strategy() == Strategy.COPY
            || intent.plan().moves().stream()
                .anyMatch(move -> move.getSourceShardId() == intent.shardId() && !move.isAdded());
    ChangeExecution local = copies ? copy : openInPlaceChange(intent, layout, hosting, copy);
    return intent.plan().isSource(intent.shardId()) || intent.plan().isScheduled()
        ? new MoveSourceChange(local, environment, intent, layout, connections)
        : local;
  }

  private ChangeExecution openInPlaceChange(
      Intent intent, TableLayout layout, TableHosting hosting, CopyAndSwapChange copy)
      throws SQLException {
    SessionSettings settings = new SessionSettings(intent.plan().settings());
    InPlaceChange inPlace =
        new InPlaceChange(
            environment,
            intent,
            layout,
            new ChangeConnections(environment, layout, settings),
            hosting,
            masks);
    // Release 0.1.0 also began such a copy for a table that is not adopted.
    try (Connection connection = environment.openConnection()) {
      inPlace.restoreMask(connection);
      return new ReplaceableChange(inPlace, copy, copy.hasBegun(connection));
    }
  }

  /** Like {@link #openChange}, on a shard that is or can become the target of moves. */
  public MoveTargetChange openTargetChange(Intent intent, PeerServers peers) throws SQLException {
    return new MoveTargetChange(
        openChange(intent, null), environment, peers, intent, getLayout(intent, null));
  }

  /** Throws 0A000 unless other shards can build the local partitions of {@code moves}. */
  public void checkMoves(TableLayout layout, ChangePlan plan, List<Move> moves)
      throws SQLException, InterruptedException {
    try (ChangeConnections connections =
        new ChangeConnections(environment, layout, new SessionSettings(plan.settings()))) {
      connections.runInTransaction(
          ChangeConnections.Durability.ASYNCHRONOUS,
          connection -> MoveTemplate.checkMovable(connection, layout, plan, moves));
    }
  }

  private static TableLayout getLayout(Intent intent, @Nullable String adoptedNamespace) {
    return TableLayout.ofManagedTable(intent.tableId(), intent.tableName(), intent.targetVersion())
        .withLiveNamespace(Namespaces.getLive(intent.tableId(), adoptedNamespace));
  }
}
