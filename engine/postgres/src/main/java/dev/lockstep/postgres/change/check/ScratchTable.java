package dev.lockstep.postgres.change.check;

import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.plan.DdlStatement;
import dev.lockstep.postgres.change.plan.HierarchyDefinition;
import dev.lockstep.postgres.change.plan.PlanConstants;
import dev.lockstep.postgres.change.plan.RelationDefinition;
import dev.lockstep.postgres.change.plan.ReservedNames;
import dev.lockstep.postgres.change.plan.ShadowDdl;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** An empty copy of a table, in a transaction that {@link #close} rolls back. */
public record ScratchTable(Connection connection, TableLayout layout) implements AutoCloseable {
  /** Copies the parent and the partitions {@code partitionNames}. */
  public static ScratchTable createTable(
      Connection connection, TableLayout liveLayout, List<String> partitionNames)
      throws SQLException {
    TableLayout layout = liveLayout.withScratchNamespace();
    connection.setAutoCommit(false);
    Jdbc.execute(connection, "SET LOCAL lock_timeout = '5s'");
    HierarchyDefinition hierarchy = HierarchyDefinition.readHierarchy(connection, layout);
    hierarchy
        .withoutPartitions(
            hierarchy.getPartitions().stream()
                .map(RelationDefinition::name)
                .filter(name -> !partitionNames.contains(name))
                .toList())
        .createShadow(connection);
    return new ScratchTable(connection, layout);
  }

  public ShadowDdl.Result applyPlan(ChangePlan plan) throws SQLException {
    return ShadowDdl.applyStatements(
        connection,
        layout,
        DdlStatement.parseStatements(plan.statements(), layout),
        PlanConstants.readFromPlan(plan),
        ReservedNames.readFrom(plan.constants()));
  }

  @Override
  public void close() throws SQLException {
    connection.rollback();
    connection.setAutoCommit(true);
  }
}
