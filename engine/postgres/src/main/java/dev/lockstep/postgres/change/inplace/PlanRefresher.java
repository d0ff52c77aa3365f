package dev.lockstep.postgres.change.inplace;

import dev.lockstep.core.Sql;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.OnlineIndexBuild;
import dev.lockstep.postgres.change.PartitionNamespaces;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.definition.DeparsedSql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adapts a prepared in-place change of an adopted table to the direct DDL since its vote, which can
 * no longer abort the change. Stateless.
 */
record PlanRefresher(InPlacePlanner planner, ChangeConnections connections) {
  /** Also finds the index of a partition that has been detached. */
  private static final String QUERY_INDEXES =
      """
      SELECT c.oid::bigint, relname, pg_get_indexdef(c.oid), nspname
      FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
      WHERE relkind = 'i' AND starts_with(relname, ?)
      """;

  private record TemporaryIndex(long oid, String name, String definition, String namespace) {
    boolean matchesIndex(PartitionIndex planned) {
      return name.equals(planned.temporaryName())
          && DeparsedSql.preserveTree(definition).endsWith(" " + planned.method());
    }
  }

  /**
   * Returns a plan for the current definitions, after building the indexes that it lacks.
   *
   * @param votedPlan the plan of the vote, unless the agent has restarted since
   * @throws CopyRequiredException if the statements would now read rows
   */
  InPlacePlan refreshPlan(@Nullable InPlacePlan votedPlan)
      throws SQLException, InterruptedException {
    if (votedPlan != null
        && connections.callWithConnection(
            connection -> planner.hasSameDefinitions(connection, votedPlan))) {
      return votedPlan;
    }
    TableLayout layout = planner.layout();
    new TemporaryIndexes(layout, connections).releaseAttachedIndexes();
    InPlacePlan plan =
        connections.callInTransaction(Durability.ASYNCHRONOUS, planner::planWithoutDependencyCheck);
    List<String> statements =
        new ArrayList<>(
            connections.callInTransaction(
                Durability.ASYNCHRONOUS, connection -> retireIndexes(connection, plan)));
    PartitionNamespaces namespaces =
        connections.callWithConnection(
            connection -> PartitionNamespaces.readNamespaces(connection, layout));
    for (PartitionIndex index : plan.indexes()) {
      new OnlineIndexBuild(
              namespaces.qualifyRelation(index.partitionName()),
              index.qualifyTemporaryName(namespaces),
              index.buildCreateStatement(namespaces, false))
          .buildIndex(connections);
    }
    statements.addAll(plan.swapStatements());
    return plan.withSwapStatements(statements);
  }

  /** Renames the indexes that {@code plan} lacks, and returns the statements that drop them. */
  private List<String> retireIndexes(Connection connection, InPlacePlan plan) throws SQLException {
    TableLayout layout = planner.layout();
    List<String> drops = new ArrayList<>();
    for (TemporaryIndex index :
        Jdbc.queryList(
            connection,
            QUERY_INDEXES,
            row ->
                new TemporaryIndex(
                    row.getLong(1), row.getString(2), row.getString(3), row.getString(4)),
            layout.getTemporaryName(""))) {
      if (plan.indexes().stream().noneMatch(index::matchesIndex)) {
        String name = layout.getTemporaryName("obsolete_" + index.oid());
        if (!name.equals(index.name())) {
          Jdbc.execute(
              connection,
              "%s; ALTER INDEX %s RENAME TO %s"
                  .formatted(
                      WriterLocks.SET_LONG_LOCK_TIMEOUT,
                      Sql.qualifyName(index.namespace(), index.name()),
                      Sql.quoteIdentifier(name)));
        }
        drops.add("DROP INDEX IF EXISTS " + Sql.qualifyName(index.namespace(), name));
      }
    }
    return drops;
  }
}
