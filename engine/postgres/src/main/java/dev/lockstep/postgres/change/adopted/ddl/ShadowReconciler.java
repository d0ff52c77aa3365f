package dev.lockstep.postgres.change.adopted.ddl;

import dev.lockstep.core.Sql;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.LockPolicy;
import dev.lockstep.postgres.change.OnlineIndexBuild;
import dev.lockstep.postgres.change.ShardEnvironment;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.capture.CaptureTriggers;
import dev.lockstep.postgres.change.checkpoint.Checkpoints;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.ChangeDefinition;
import dev.lockstep.postgres.change.checkpoint.Fingerprints;
import dev.lockstep.postgres.change.plan.CheckConstraint;
import dev.lockstep.postgres.change.plan.HierarchyDefinition;
import dev.lockstep.postgres.change.plan.IndexDefinition;
import dev.lockstep.postgres.change.plan.Privileges;
import dev.lockstep.postgres.change.plan.RowMapping;
import dev.lockstep.postgres.change.plan.TableProperty;
import dev.lockstep.postgres.change.shadow.PartitionDifference;
import dev.lockstep.postgres.change.shadow.ShadowHierarchy;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies direct DDL on an adopted table to its finished copy. The change runs again on an empty
 * clone of the modified table, which is rolled back; the copy then receives whatever differs from
 * that result. An interrupted run is repeated from the start. One thread at a time uses it.
 */
public record ShadowReconciler(
    TableLayout layout,
    ChangePlan plan,
    ShardEnvironment environment,
    ChangeConnections connections,
    ShadowHierarchy hierarchy) {
  private static final Logger LOG = LoggerFactory.getLogger(ShadowReconciler.class);
  private static final Duration BLOCKER_GRACE = Duration.ofSeconds(3);

  private static final String QUERY_COLUMNS =
      """
      SELECT ROW(relid, attname, atttypid, atttypmod, attcollation, attidentity, attgenerated)::text
      FROM pg_partition_tree(?::regclass) JOIN pg_attribute ON attrelid = relid
      WHERE attnum > 0 AND NOT attisdropped ORDER BY relid::text, attnum
      """;

  private record ShadowSchema(
      List<String> columns,
      List<IndexDefinition> indexes,
      Set<CheckConstraint> constraints,
      List<TableProperty> properties) {
    boolean matchesSchema(ShadowSchema other) {
      return columns.equals(other.columns)
          && constraints.equals(other.constraints)
          && properties.equals(other.properties)
          && new IndexDifference(indexes, other.indexes).isEmpty();
    }
  }

  /** The shadow that Begin would create for the live table with {@code fingerprints}. */
  private record Target(
      Map<String, String> fingerprints,
      ChangeDefinition definition,
      ShadowSchema schema,
      AttachedIndexOptions indexOptions) {}

  /**
   * Follows the created and dropped partitions of a mirrored table, and then other DDL. Returns
   * false if the rows must be copied again.
   */
  public boolean followDirectDdl() throws SQLException, InterruptedException {
    try {
      connections.runInTransaction(Durability.LOCAL, hierarchy::followLivePartitions);
    } catch (SQLException failure) {
      // Class 42: the row mapping does not fit the columns that the table has now.
      if (SqlFailures.getState(failure).startsWith("42")) {
        return false;
      }
      throw failure;
    }
    return reconcileDefinitions();
  }

  /**
   * Returns whether the copy now reflects the live definition, or false if the rows must be copied
   * again. Throws, and keeps the copy, if the change conflicts with that definition.
   */
  public boolean reconcileDefinitions() throws SQLException, InterruptedException {
    if (connections
        .callInTransaction(Durability.ASYNCHRONOUS, hierarchy::findModifiedTables)
        .isEmpty()) {
      return true;
    }
    Optional<Target> target =
        connections.callInTransaction(Durability.ASYNCHRONOUS, this::deriveTarget);
    try {
      return target.isPresent() && applyTarget(target.get());
    } catch (SQLException failure) {
      if (SqlFailures.isTransient(failure)) {
        throw failure;
      }
      LOG.warn(
          "cannot apply direct DDL to {}: SQLSTATE {}",
          layout.getShadowTable(),
          failure.getSQLState());
      return false;
    }
  }

  private Optional<Target> deriveTarget(Connection connection) throws SQLException {
    WriterLocks.lockDefinition(connection, layout.getLiveTable());
    PartitionDifference.checkFollowed(connection, layout);
    HierarchyDefinition live = HierarchyDefinition.readHierarchy(connection, layout);
    Map<String, String> fingerprints = Fingerprints.readFingerprints(connection, live);
    if (!Fingerprints.hasSameRows(hierarchy.readStoredFingerprints(connection), fingerprints)
        || !CaptureTriggers.findModifiedCaptures(connection, layout).isEmpty()) {
      return Optional.empty();
    }
    ChangeDefinition definition = substituteEmptyShadow(connection, live, fingerprints);
    Target target =
        new Target(
            fingerprints,
            definition,
            readSchema(connection),
            AttachedIndexOptions.readOptions(connection, layout));
    connection.rollback();
    RowMapping mapping = new Checkpoints(layout).readDefinition(connection).mapping();
    return mapping.equals(definition.mapping()) ? Optional.of(target) : Optional.empty();
  }

  /**
   * Creates the shadow that Begin would create for {@code live}, under the copy's own names, where
   * equal definitions deparse to equal text. No table is locked. The caller must roll back.
   */
  ChangeDefinition substituteEmptyShadow(
      Connection connection, HierarchyDefinition live, Map<String, String> fingerprints)
      throws SQLException {
    Jdbc.execute(
        connection,
        "ALTER SCHEMA %s RENAME TO %s"
            .formatted(
                Sql.quoteIdentifier(layout.shadowNamespace()),
                Sql.quoteIdentifier(layout.retiredNamespace())));
    return hierarchy.buildEmptyShadow(connection, live, fingerprints, plan, environment);
  }

  private boolean applyTarget(Target target) throws SQLException, InterruptedException {
    ShadowSchema expected = target.schema();
    ShadowSchema actual = connections.callWithConnection(this::readSchema);
    List<String> optionUpdates =
        connections
            .callWithConnection(connection -> AttachedIndexOptions.readOptions(connection, layout))
            .buildUpdate(
                target.indexOptions(), new IndexDifference(actual.indexes(), expected.indexes()));
    if (!optionUpdates.isEmpty()) {
      runWithoutWriters(connection -> VerbatimSql.executeAll(connection, optionUpdates));
      actual = connections.callWithConnection(this::readSchema);
    }
    IndexDifference indexes = new IndexDifference(actual.indexes(), expected.indexes());
    List<String> removals = new ArrayList<>(indexes.buildDropsAndRenames(layout));
    subtractConstraints(actual, expected)
        .forEach(
            constraint -> removals.add(constraint.buildDropStatement(layout.shadowNamespace())));
    if (!removals.isEmpty()) {
      runWithoutWriters(connection -> VerbatimSql.executeAll(connection, removals));
    }
    addObjects(
        indexes.getMissingIndexes(), subtractConstraints(expected, actual), expected.properties());
    return connections.callInTransaction(
        Durability.LOCAL,
        connection -> {
          boolean matches = readSchema(connection).matchesSchema(expected);
          if (matches) {
            new Checkpoints(layout)
                .updateDefinition(connection, target.definition(), target.fingerprints());
          }
          return matches;
        });
  }

  /**
   * Writers wait only for catalog updates: indexes are built before, and constraints validated
   * after.
   */
  private void addObjects(
      List<IndexDefinition> indexes,
      List<CheckConstraint> constraints,
      List<TableProperty> properties)
      throws SQLException, InterruptedException {
    String namespace = layout.shadowNamespace();
    List<String> statements = new ArrayList<>();
    for (IndexDefinition index : indexes) {
      if (index.partitioned()) {
        index.buildCreateStatement(namespace).ifPresent(statements::add);
      } else {
        buildIndex(index);
      }
      statements.addAll(index.buildFinishStatements(namespace));
    }
    constraints.forEach(
        constraint ->
            statements.addAll(constraint.withoutValidation().buildAddStatements(namespace)));
    runWithoutWriters(
        connection -> {
          VerbatimSql.executeAll(connection, statements);
          VerbatimSql.executeAll(
              connection,
              Privileges.allowGrantors(
                  layout,
                  TableProperty.buildUpdate(
                      TableProperty.readProperties(connection, layout.getShadowTable()),
                      properties)));
        });
    for (CheckConstraint constraint : constraints) {
      connections.runInTransaction(
          Durability.ASYNCHRONOUS,
          connection -> Jdbc.execute(connection, constraint.buildValidateStatement(namespace)));
    }
  }

  private void buildIndex(IndexDefinition index) throws SQLException, InterruptedException {
    Optional<String> statement = index.buildCreateStatement(layout.shadowNamespace());
    if (statement.isPresent()) {
      new OnlineIndexBuild(
              layout.qualifyShadow(index.tableName()),
              layout.qualifyShadow(index.name()),
              statement.get())
          .buildIndex(connections);
    }
  }

  private void runWithoutWriters(ChangeConnections.Action action)
      throws SQLException, InterruptedException {
    new WriterLocks(connections)
        .runTransaction(
            new WriterLocks.LockedTransaction(
                layout.getLiveTable(),
                "SHARE ROW EXCLUSIVE",
                Durability.LOCAL,
                _ -> {},
                connection -> WriterLocks.lockDefinition(connection, layout.getShadowTable()),
                action),
            LockPolicy.terminateAfter(BLOCKER_GRACE));
  }

  private ShadowSchema readSchema(Connection connection) throws SQLException {
    String table = layout.getShadowTable();
    return new ShadowSchema(
        Jdbc.queryList(connection, QUERY_COLUMNS, row -> row.getString(1), table),
        IndexDefinition.readIndexes(connection, table),
        new LinkedHashSet<>(CheckConstraint.readConstraints(connection, table)),
        TableProperty.readProperties(connection, table));
  }

  private static List<CheckConstraint> subtractConstraints(ShadowSchema left, ShadowSchema right) {
    return left.constraints().stream()
        .filter(constraint -> !right.constraints().contains(constraint))
        .toList();
  }
}
