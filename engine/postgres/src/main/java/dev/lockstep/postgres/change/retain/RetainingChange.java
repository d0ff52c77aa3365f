package dev.lockstep.postgres.change.retain;

import static dev.lockstep.core.Sql.quoteIdentifier;
import static java.util.Objects.requireNonNull;

import dev.lockstep.core.model.Intent;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.ChangeExecution;
import dev.lockstep.postgres.change.ForwardingChange;
import dev.lockstep.postgres.change.SessionSettings;
import dev.lockstep.postgres.change.ShardEnvironment;
import dev.lockstep.postgres.change.SwapGate;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.checkpoint.Checkpoints;
import dev.lockstep.postgres.change.cutover.ChangeCleanup;
import dev.lockstep.postgres.change.retain.RetentionState.Stage;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Set;

/**
 * Makes the swap of a copy pass the old tables to the {@link ReverseChange}, and start its capture
 * in the same transaction. It must be the outermost layer, so that the capture includes the
 * partitions that moves attach.
 */
public final class RetainingChange extends ForwardingChange {
  private final ChangeExecution copy;
  private final TableLayout layout;
  private final ChangeConnections connections;
  private final RetentionState state;

  public RetainingChange(
      ChangeExecution copy, ShardEnvironment environment, Intent intent, TableLayout layout) {
    this.copy = copy;
    this.layout = layout;
    this.connections =
        new ChangeConnections(environment, layout, new SessionSettings(intent.plan().settings()));
    this.state =
        new RetentionState(
            TableLayout.ofManagedTable(
                intent.tableId(),
                intent.tableName(),
                requireNonNull(intent.plan().retention()).reverseVersion()));
  }

  @Override
  public ChangeExecution getDelegate() {
    return copy;
  }

  @Override
  public void begin(TransactionHook hook) throws SQLException, InterruptedException {
    copy.begin(hook.andBeforeCommit(this::createWorkTables));
  }

  private void createWorkTables(Connection connection) throws SQLException {
    ReverseMapping mapping =
        ReverseMapping.deriveMapping(
            connection, layout, new Checkpoints(layout).readDefinition(connection).mapping());
    state.createTables(connection, mapping);
    Jdbc.execute(
        connection,
        new ReverseStatements(state, mapping, Map.of())
            .buildPendingTable(layout.getShadowTable(), layout.getLiveTable()));
    new RetentionCapture(state, mapping).createLog(connection, layout.getShadowTable());
    new RetainedTables(state).createGuardFunction(connection);
  }

  @Override
  public void swap(TransactionHook hook, SwapGate gate) throws SQLException, InterruptedException {
    copy.swap(hook.andBeforeCommit(this::startRetention), gate);
  }

  private void startRetention(Connection connection) throws SQLException {
    state.advanceStage(connection, Set.of(Stage.CREATED), Stage.CAPTURING);
    Jdbc.execute(
        connection,
        "ALTER SCHEMA %s RENAME TO %s"
            .formatted(
                quoteIdentifier(layout.retiredNamespace()),
                quoteIdentifier(state.layout().shadowNamespace())));
    state.recordPartitions(connection);
    new RetentionCapture(state, state.readMapping(connection)).startCapture(connection);
  }

  /** Only this change's connections may disable its triggers, which refuse writes until then. */
  @Override
  public void cleanUp() throws SQLException, InterruptedException {
    Stage stage = connections.callWithConnection(state::findStage).orElse(null);
    if (stage == Stage.CAPTURING) {
      connections.runInTransaction(
          Durability.LOCAL,
          connection -> {
            state.advanceStage(connection, Set.of(Stage.CAPTURING), Stage.REPLAYING);
            new RetainedTables(state).reserveForReplay(connection);
          });
    } else if (stage == Stage.CREATED) {
      new ChangeCleanup(state.layout(), connections, new Checkpoints(state.layout()))
          .dropNamespace(state.layout().workNamespace(), _ -> {});
    }
    copy.cleanUp();
  }

  @Override
  public void close() {
    connections.close();
    copy.close();
  }
}
