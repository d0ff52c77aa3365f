package dev.lockstep.postgres.change.inplace;

import static dev.lockstep.core.Sql.quoteIdentifier;

import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.plan.DdlStatement;
import dev.lockstep.postgres.change.plan.HierarchyDefinition;
import dev.lockstep.postgres.change.plan.IndexDefinition;
import dev.lockstep.postgres.change.plan.RelationDefinition;
import dev.lockstep.postgres.change.plan.ReservedNames;
import dev.lockstep.postgres.change.plan.SwapObstacles;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Derives an {@link InPlacePlan} by running the DDL on an empty copy of the hierarchy. The copy has
 * every name that the live namespace has, so DDL that succeeds here also succeeds at the swap. Each
 * method runs in the caller's transaction and rolls its work back. Stateless.
 */
record InPlacePlanner(TableLayout layout, ChangePlan plan) {
  /** Writers wait while the swap alters every partition; see journal/in-place-strategy.md. */
  static final int MAX_PARTITION_COUNT = 200;

  /** Throws {@link CopyRequiredException} unless the DDL is eligible on a new partition. */
  void checkEligibility(Connection connection) throws SQLException {
    HierarchyDefinition hierarchy = readHierarchy(connection).withoutPartitions();
    TableLayout scratch = hierarchy.layout();
    planOnCopy(
        connection,
        hierarchy,
        List.of(
            "CREATE TABLE %s PARTITION OF %s DEFAULT"
                .formatted(
                    scratch.qualifyShadow("lockstep_probe_partition"), scratch.getShadowTable())));
  }

  /** Plans for the current partitions, or throws {@link CopyRequiredException}. */
  InPlacePlan planPartitions(Connection connection) throws SQLException {
    SwapObstacles.checkStatements(connection, layout, plan.statements());
    return planDespiteDependents(connection);
  }

  /** Plans without regard to objects such as views, which can make the statements fail. */
  InPlacePlan planDespiteDependents(Connection connection) throws SQLException {
    return planOnCopy(connection, readHierarchy(connection), List.of());
  }

  /** Returns whether the live definitions are those for which {@code inPlacePlan} was derived. */
  boolean isCurrent(Connection connection, InPlacePlan inPlacePlan) throws SQLException {
    return SwapObstacles.permitsStatements(connection, layout, plan.statements())
        && hasSameDefinitions(connection, inPlacePlan);
  }

  boolean hasSameDefinitions(Connection connection, InPlacePlan inPlacePlan) throws SQLException {
    return HierarchyDefinition.readHierarchy(connection, layout)
        .computeFingerprints()
        .equals(inPlacePlan.fingerprints());
  }

  String getLockMode() throws SQLException {
    return excludesReaders() ? "ACCESS EXCLUSIVE" : "SHARE";
  }

  /** Returns whether the swap needs ACCESS EXCLUSIVE, which conflicts with running queries. */
  boolean excludesReaders() throws SQLException {
    return DdlStatement.parseStatements(plan.statements(), layout).stream()
        .map(DdlStatement::kind)
        .anyMatch(
            kind -> kind == DdlStatement.Kind.ALTER_TABLE || kind == DdlStatement.Kind.DROP_INDEX);
  }

  private HierarchyDefinition readHierarchy(Connection connection) throws SQLException {
    HierarchyDefinition hierarchy = HierarchyDefinition.readHierarchy(connection, layout);
    if (hierarchy.getPartitions().size() > MAX_PARTITION_COUNT) {
      throw new CopyRequiredException(
          "a shard has %d partitions, and writers would wait too long for more than %d"
              .formatted(hierarchy.getPartitions().size(), MAX_PARTITION_COUNT));
    }
    return hierarchy;
  }

  private InPlacePlan planOnCopy(
      Connection connection, HierarchyDefinition hierarchy, List<String> setupStatements)
      throws SQLException {
    Jdbc.execute(connection, "SAVEPOINT empty_copy; " + WriterLocks.SET_LONG_LOCK_TIMEOUT);
    hierarchy.createShadow(connection);
    VerbatimSql.executeAll(connection, setupStatements);
    ReservedNames reserved = ReservedNames.readFrom(plan.constants());
    VerbatimSql.executeAll(
        connection,
        reserved
            .findMissing(connection, layout.shadowNamespace())
            .buildCreateStatements(layout.shadowNamespace()));
    ReservedNames placeholders = reserved.findMissing(connection, layout.liveNamespace());
    Map<String, Long> partitionOids =
        hierarchy.getPartitions().stream()
            .collect(Collectors.toMap(RelationDefinition::name, RelationDefinition::oid));
    StatementProbe probe = new StatementProbe(connection, layout);
    List<PartitionIndex> indexes = new ArrayList<>();
    List<String> swapStatements =
        new ArrayList<>(placeholders.buildCreateStatements(layout.liveNamespace()));
    List<DdlStatement> statements = DdlStatement.parseStatements(plan.statements(), layout);
    for (int statementIndex = 0; statementIndex < statements.size(); statementIndex++) {
      DdlStatement statement = statements.get(statementIndex);
      // The line break ends a trailing comment.
      swapStatements.add(statement.redirectTo(layout.liveNamespace()) + "\n");
      for (IndexDefinition index : probe.applyStatement(statement)) {
        Long oid = partitionOids.get(index.tableName());
        if (oid != null) {
          String name = layout.getTemporaryName("index_" + statementIndex + "_" + oid);
          indexes.add(new PartitionIndex(oid, index.tableName(), name, index.method()));
          swapStatements.add(
              "ALTER INDEX %s RENAME TO %s"
                  .formatted(layout.qualifyLive(name), quoteIdentifier(index.name())));
        }
      }
    }
    swapStatements.addAll(placeholders.buildDropStatements(layout.liveNamespace()));
    probe.checkNewNames();
    Jdbc.execute(connection, "ROLLBACK TO empty_copy; RELEASE empty_copy");
    return new InPlacePlan(
        hierarchy.computeFingerprints(), hierarchy.getPartitions(), indexes, swapStatements);
  }
}
