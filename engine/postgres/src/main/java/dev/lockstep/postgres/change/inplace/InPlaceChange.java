package dev.lockstep.postgres.change.inplace;

import dev.lockstep.core.Namespaces;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Intent;
import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.change.BuildProgress;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Action;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.ChangeExecution;
import dev.lockstep.postgres.change.ClientSearchPath;
import dev.lockstep.postgres.change.PartitionNamespaces;
import dev.lockstep.postgres.change.ShardEnvironment;
import dev.lockstep.postgres.change.SwapGate;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.TableMasks;
import dev.lockstep.postgres.change.Throttle;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.WriterLocks.LockedTransaction;
import dev.lockstep.postgres.change.build.context.BuildFailures;
import dev.lockstep.postgres.change.capture.OutgoingPartitions;
import dev.lockstep.postgres.change.cutover.SourceNamespaces;
import dev.lockstep.postgres.change.cutover.TableHosting;
import dev.lockstep.postgres.change.plan.DependencyTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The strategy for DDL that rewrites no row. Indexes, validated constraints and the new columns
 * that they use are added to the live table under temporary names. The swap gives them their names
 * and runs the remaining DDL. Steps synchronize on the instance.
 */
public final class InPlaceChange implements ChangeExecution {
  private final TableLayout layout;
  private final ChangeConnections connections;
  private final TableHosting hosting;
  private final WriterLocks locks;
  private final InPlacePlanner planner;
  private final boolean statementsExcludeReaders;
  private final OutgoingPartitions outgoing;
  private final SourceNamespaces sourceNamespaces;
  private final TemporaryIndexes indexes;
  private final MaskPublisher mask;
  private final EarlyObjects earlyObjects;
  private final DependencyTable dependencies;
  private final VoteRecord vote;
  private final InPlaceBuild build;
  private final InPlaceRetention retention;
  private @Nullable InPlacePlan votedPlan;

  public InPlaceChange(
      ShardEnvironment environment,
      Intent intent,
      TableLayout layout,
      ChangeConnections connections,
      TableHosting hosting,
      TableMasks masks)
      throws SQLException {
    this.layout = layout;
    this.connections = connections;
    this.hosting = hosting;
    this.locks = new WriterLocks(connections);
    this.outgoing = new OutgoingPartitions(intent, layout);
    this.sourceNamespaces = new SourceNamespaces(layout, connections);
    this.planner = new InPlacePlanner(layout, intent.plan(), outgoing);
    this.statementsExcludeReaders = planner.excludesReaders();
    this.indexes = new TemporaryIndexes(layout, connections);
    this.mask = new MaskPublisher(intent, layout, masks);
    this.dependencies =
        new DependencyTable(
            layout,
            intent.plan(),
            Namespaces.getDependent(intent.tableId(), intent.targetVersion()));
    this.earlyObjects = new EarlyObjects(layout, connections, locks, mask, dependencies);
    this.retention = new InPlaceRetention(intent, layout, connections, masks);
    this.vote = new VoteRecord(layout, outgoing::isSource);
    this.build =
        new InPlaceBuild(
            planner,
            indexes,
            earlyObjects,
            new Throttle(environment, connections),
            new BuildFailures(intent),
            hosting);
  }

  /** Publishes the mask of a change that has hidden objects. Call it before the primary serves. */
  public void restoreMask(Connection connection) throws SQLException {
    mask.reloadMask(connection);
  }

  @Override
  public synchronized void begin(TransactionHook hook) throws SQLException, InterruptedException {
    locks.runUnlocked(hook, this::createSourceNamespaces);
  }

  @Override
  public synchronized void reviseMoves(ChangePlan plan, TransactionHook hook)
      throws SQLException, InterruptedException {
    outgoing.setPlan(plan);
    List<String> names = connections.callWithConnection(outgoing::readNames);
    if (!names.isEmpty()) {
      build.modifyPartitions(names::contains, () -> {});
    }
    locks.runUnlocked(hook, this::createSourceNamespaces);
  }

  private void createSourceNamespaces(Connection connection) throws SQLException {
    if (outgoing.isSource()) {
      sourceNamespaces.createNamespaces(connection);
    }
  }

  @Override
  public void startBuild() {
    build.startBuild();
  }

  @Override
  public BuildProgress getProgress() {
    return build.getProgress();
  }

  @Override
  public long getRetainedBytes() {
    return retention.getRetainedBytes();
  }

  @Override
  public void setControls(ChangeControls controls) {
    build.setControls(controls);
  }

  @Override
  public boolean excludesReaders() {
    return statementsExcludeReaders || outgoing.isSource();
  }

  /** Takes no lock that blocks clients: no write can make the swap statements fail. */
  @Override
  public synchronized void prepare(TransactionHook hook) throws SQLException, InterruptedException {
    build.awaitReaders();
    locks.runUnlocked(
        hook,
        connection -> {
          dependencies.checkNoOpenDdl(connection);
          InPlacePlan plan = build.verifyPlan(connection);
          vote.writeStatements(connection, plan.swapStatements());
          votedPlan = plan;
        });
  }

  @Override
  public synchronized void withdrawVote(TransactionHook hook)
      throws SQLException, InterruptedException {
    locks.runUnlocked(hook, vote::dropRecord);
  }

  @Override
  public synchronized void swap(TransactionHook hook, SwapGate gate)
      throws SQLException, InterruptedException {
    build.stopBuild();
    locks.runTransaction(
        new LockedTransaction(
            layout.getLiveTable(),
            planner.getLockMode(),
            Durability.LOCAL,
            hook.andThen(vote::dropRecord)
                .andThen(dependencies::dropTable)
                .andBeforeCommit(mask::dropRowType),
            _ -> {},
            planSwap()),
        connections.callWithConnection(build::selectSwapPolicy),
        gate);
    var _ = mask.removeMask();
  }

  private Action planSwap() throws SQLException, InterruptedException {
    List<String> statements = connections.callWithConnection(vote::readStatements);
    if (!hosting.allowsDirectDdl()) {
      return connection -> {
        outgoing.detachPartitions(connection);
        retention.runSwapStatements(connection, statements);
      };
    }
    // A refresh can retire indexes of the voted plan, so only the first attempt may use that plan.
    InPlacePlan previousPlan = votedPlan;
    votedPlan = null;
    InPlacePlan plan = new PlanRefresher(planner, connections).refreshPlan(previousPlan);
    return connection -> {
      if (!planner.hasSameDefinitions(connection, plan)) {
        throw new SQLException(
            "table \"%s\" was modified during the swap".formatted(layout.tableName()),
            SqlState.SERIALIZATION_FAILURE);
      }
      ClientSearchPath.executeScript(connection, layout, String.join(";\n", plan.swapStatements()));
    };
  }

  <T> T callWithConnection(ChangeConnections.Query<T> query)
      throws SQLException, InterruptedException {
    return connections.callWithConnection(query);
  }

  /** Frees the work namespace for a copy that replaces this prepared change. */
  void dropVote(Connection connection) throws SQLException {
    vote.dropRecord(connection);
  }

  @Override
  public synchronized void abort(TransactionHook hook) throws SQLException, InterruptedException {
    locks.runUnlocked(
        hook,
        connection -> {
          // Only an accepted step may stop the build.
          build.stopBuild();
          vote.dropRecord(connection);
          dependencies.dropTable(connection);
          sourceNamespaces.disableCapture(connection);
        });
  }

  @Override
  public synchronized void addPartition(String partitionName, TransactionHook hook)
      throws SQLException, InterruptedException {
    mask.addPartition(partitionName);
    modifyPartition(partitionName, hook);
  }

  @Override
  public synchronized void dropPartition(String partitionName, TransactionHook hook)
      throws SQLException, InterruptedException {
    modifyPartition(partitionName, hook);
    mask.removePartition(partitionName);
  }

  @Override
  public void setPartitionMasked(String partitionName, boolean masked) {
    if (masked) {
      mask.addPartition(partitionName);
    } else {
      mask.removePartition(partitionName);
    }
  }

  @Override
  public synchronized void cleanUp() throws SQLException, InterruptedException {
    build.stopBuild();
    indexes.awaitBuilderExit();
    connections.runInTransaction(Durability.ASYNCHRONOUS, dependencies::dropTable);
    earlyObjects.dropChecks();
    retention.dropIndexes(earlyObjects);
    indexes.dropIndexes(indexes::isOwnIndex);
    earlyObjects.dropColumns();
    if (outgoing.isSource()) {
      sourceNamespaces.dropObjects(outgoing.listMovedNames());
    }
  }

  @Override
  public void close() {
    build.stopBuild();
    connections.close();
  }

  /** Before the vote the background work follows later; after it, the same transaction must. */
  private void modifyPartition(String partitionName, TransactionHook hook)
      throws SQLException, InterruptedException {
    Action transaction =
        connection -> {
          hook.run(connection);
          retention.hideInheritedIndexes(connection);
          if (vote.isWritten(connection)) {
            InPlacePlan plan = planner.planPartitions(connection);
            PartitionNamespaces namespaces = PartitionNamespaces.readNamespaces(connection, layout);
            VerbatimSql.executeAll(
                connection,
                plan.getIndexes(partitionName).stream()
                    .map(index -> index.buildCreateStatement(namespaces, false))
                    .toList());
            vote.writeStatements(connection, plan.swapStatements());
          }
        };
    build.modifyPartitions(
        partitionName::equals, () -> connections.runInTransaction(Durability.LOCAL, transaction));
  }
}
