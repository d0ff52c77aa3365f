package dev.lockstep.postgres.change.adopted;

import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.LockPolicy;
import dev.lockstep.postgres.change.ShardEnvironment;
import dev.lockstep.postgres.change.SwapBlockerMonitor;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.adopted.ddl.ShadowReconciler;
import dev.lockstep.postgres.change.adopted.snapshot.StaleSnapshots;
import dev.lockstep.postgres.change.checkpoint.Checkpoints;
import dev.lockstep.postgres.change.cutover.ForeignKeyValidation;
import dev.lockstep.postgres.change.cutover.RenameSwap;
import dev.lockstep.postgres.change.cutover.SwapMethod;
import dev.lockstep.postgres.change.cutover.TableHosting;
import dev.lockstep.postgres.change.plan.ForeignKey;
import dev.lockstep.postgres.change.plan.SwapPreconditions;
import dev.lockstep.postgres.change.shadow.ShadowHierarchy;
import dev.lockstep.postgres.change.shadow.ShadowIntegrity;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/** A table on a server that someone else operates, and that has direct clients. */
public final class AdoptedHosting implements TableHosting {
  private final TableLayout layout;
  private final List<String> statements;
  private final ShadowHierarchy hierarchy;
  private final ShadowReconciler reconciler;
  private final StaleSnapshots snapshots;

  public AdoptedHosting(
      ShardEnvironment environment,
      ChangePlan plan,
      TableLayout layout,
      ChangeConnections connections) {
    this.layout = layout;
    this.statements = plan.statements();
    this.hierarchy = new ShadowHierarchy(layout, new Checkpoints(layout));
    this.reconciler = new ShadowReconciler(layout, plan, environment, connections, hierarchy);
    this.snapshots = new StaleSnapshots(environment, layout, connections);
  }

  @Override
  public SwapMethod getSwapMethod() {
    return new RenameSwap();
  }

  @Override
  public LockPolicy getInPlaceLockPolicy() {
    return LockPolicy.TERMINATE_IDLE;
  }

  @Override
  public SwapBlockerMonitor createBlockerMonitor(Strategy strategy) {
    return new SwapBlockerMonitor(
        strategy == Strategy.COPY
            ? List.of(layout.getLiveTable(), layout.getShadowTable())
            : List.of(layout.getLiveTable()),
        false);
  }

  @Override
  public boolean allowsDirectDdl() {
    return true;
  }

  @Override
  public void checkPreviousChange(Connection connection) throws SQLException {
    ForeignKeyValidation.checkEarlierChanges(connection, layout);
  }

  @Override
  public void checkDependents(Connection connection) throws SQLException {
    Jdbc.execute(connection, WriterLocks.SET_LONG_LOCK_TIMEOUT);
    SwapPreconditions.checkBeforeVote(connection, layout, statements);
  }

  @Override
  public boolean followDirectDdl(boolean mirrored) throws SQLException, InterruptedException {
    return mirrored ? reconciler.followDirectDdl() : reconciler.reconcileDefinitions();
  }

  @Override
  public boolean requiresDrain() {
    return !snapshots.isDrained();
  }

  @Override
  public Optional<String> findDrainWait() {
    return snapshots.findWait();
  }

  @Override
  public void pollDrain() throws SQLException, InterruptedException {
    snapshots.pollSnapshots();
    snapshots.checkTimeout();
  }

  @Override
  public void awaitDrain() throws SQLException, InterruptedException {
    snapshots.awaitDrain();
  }

  @Override
  public TransactionHook prepareSwap(Connection connection) throws SQLException {
    for (ForeignKey key : ForeignKey.readKeys(connection, layout)) {
      Jdbc.execute(connection, key.lockScript());
    }
    // The swap moves the copy too, so autovacuum must yield it first.
    WriterLocks.lockDefinition(connection, layout.getShadowTable());
    TransactionHook privilegeCheck = new ColumnPrivileges(layout).watchPrivileges(connection);
    return hierarchy
        .watchLiveDefinition(connection)
        .andThen(privilegeCheck)
        .andThen(new ShadowIntegrity(layout)::lockAndCheckShadow);
  }
}
