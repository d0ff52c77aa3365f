package dev.lockstep.postgres.change.adopted.ddl;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.build.context.BuildFailures;
import dev.lockstep.postgres.change.checkpoint.Checkpoints;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.ChangeDefinition;
import dev.lockstep.postgres.change.checkpoint.Fingerprints;
import dev.lockstep.postgres.change.plan.HierarchyDefinition;
import dev.lockstep.postgres.change.plan.IndexDefinition;
import dev.lockstep.postgres.change.plan.RowMapping;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Drops from an unfinished copy the CHECK constraints and unique indexes that a direct client has
 * dropped from the adopted table, once a row violates one. The {@link ShadowReconciler} follows
 * other DDL at the vote. Thread-safe.
 */
public final class RemovedChecks {
  private record Check(String dropStatement, String definition) {}

  /** The parent is first, because an attached partition cannot drop what it inherits. */
  private static final String QUERY_CHECKS =
      """
      SELECT format('ALTER TABLE %s DROP CONSTRAINT IF EXISTS %I', conrelid::regclass, conname), pg_get_constraintdef(k.oid)
      FROM pg_constraint k JOIN pg_class c ON c.oid = conrelid
      WHERE relnamespace = ?::regnamespace AND contype = 'c' AND conname !~ ? ORDER BY relkind <> 'p'
      """;

  private final ShadowReconciler reconciler;
  private final TableLayout layout;
  private final ChangeConnections connections;
  private volatile long removalCount;

  public RemovedChecks(ShadowReconciler reconciler) {
    this.reconciler = reconciler;
    this.layout = reconciler.layout();
    this.connections = reconciler.connections();
  }

  /** Returns {@code work}, whose violation of a dropped constraint is retryable. */
  public BuildFailures.ResumableWork addRetry(BuildFailures.ResumableWork work) {
    return () -> {
      long earlierCount = removalCount;
      try {
        work.run();
      } catch (SQLException failure) {
        throw layout.sharesNamespace()
                && (SqlState.CHECK_VIOLATION.equals(failure.getSQLState())
                    || SqlState.UNIQUE_VIOLATION.equals(failure.getSQLState()))
                && dropChecks() > earlierCount
            ? new SQLException(
                "a direct client dropped a constraint of \"%s\"".formatted(layout.tableName()),
                SqlState.SERIALIZATION_FAILURE)
            : failure;
      }
    };
  }

  /** Returns the number of calls so far that have dropped a constraint. */
  private synchronized long dropChecks() throws SQLException, InterruptedException {
    List<Check> removed;
    try {
      removed = connections.callInTransaction(Durability.ASYNCHRONOUS, this::findRemovedChecks);
    } catch (SQLException failure) {
      if (SqlFailures.isTransient(failure)) {
        throw failure;
      }
      // The change conflicts with the present definition, and fails in any case.
      return removalCount;
    }
    if (!removed.isEmpty()) {
      connections.runInTransaction(Durability.LOCAL, connection -> dropChecks(connection, removed));
      removalCount = removalCount + 1;
    }
    return removalCount;
  }

  private void dropChecks(Connection connection, List<Check> checks) throws SQLException {
    Checkpoints checkpoints = new Checkpoints(layout);
    Jdbc.execute(connection, WriterLocks.SET_LONG_LOCK_TIMEOUT);
    VerbatimSql.executeAll(connection, checks.stream().map(Check::dropStatement).toList());
    checkpoints.lockStage(connection, Set.of(Checkpoints.Stage.BUILDING));
    // The table then counts as modified, even if the client adds the same constraint again.
    ChangeDefinition definition = checkpoints.readDefinition(connection);
    checkpoints.updateDefinition(
        connection,
        new ChangeDefinition(
            definition.mapping(),
            Fingerprints.getRowDigest(definition.fingerprint()),
            definition.swapStatements()),
        Map.of());
  }

  private List<Check> findRemovedChecks(Connection connection) throws SQLException {
    Jdbc.execute(connection, WriterLocks.SET_LONG_LOCK_TIMEOUT);
    if (reconciler.hierarchy().findModifiedTables(connection).isEmpty()) {
      return List.of();
    }
    List<Check> checks = new ArrayList<>(readChecks(connection));
    HierarchyDefinition live = HierarchyDefinition.readHierarchy(connection, layout);
    List<IndexDefinition> indexes =
        IndexDefinition.readIndexes(connection, layout.getShadowTable());
    RowMapping mapping = new Checkpoints(layout).readDefinition(connection).mapping();
    ChangeDefinition expected =
        reconciler.substituteEmptyShadow(
            connection, live, Fingerprints.readFingerprints(connection, live));
    checks.removeAll(Set.copyOf(readChecks(connection)));
    // With another mapping, the dropped index can be the one by which the replay finds rows.
    if (mapping.equals(expected.mapping())) {
      new IndexDifference(indexes, IndexDefinition.readIndexes(connection, layout.getShadowTable()))
          .listDroppedIndexes().stream()
              .filter(IndexDefinition::unique)
              .forEach(
                  index ->
                      checks.add(
                          new Check(
                              index.buildDropStatement(layout.shadowNamespace()), index.method())));
    }
    connection.rollback();
    return checks;
  }

  private List<Check> readChecks(Connection connection) throws SQLException {
    return Jdbc.queryList(
        connection,
        QUERY_CHECKS,
        row -> new Check(row.getString(1), row.getString(2)),
        layout.shadowNamespace(),
        TableLayout.TEMPORARY_NAME_PATTERN);
  }
}
