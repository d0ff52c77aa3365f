package dev.lockstep.postgres.change.inplace;

import dev.lockstep.postgres.change.ClientSearchPath;
import dev.lockstep.postgres.change.PartitionNamespaces;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.definition.RelationDescription;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;

/**
 * Runs every step of a plan on the empty copy. A plan whose swap differs from the user's statements
 * is accepted only if that swap reads no row and gives the same definition as those statements.
 */
record PlanRehearsal(Connection connection, TableLayout layout) {
  /**
   * The copy must have the live definition; {@code indexes} and {@code swapStatements} must be its
   * own.
   */
  void checkPlan(
      InPlacePlan plan,
      List<PartitionIndex> indexes,
      List<String> swapStatements,
      List<RelationDescription> expected)
      throws SQLException {
    String table = layout.getShadowTable();
    try {
      executeWithoutScan(
          Stream.concat(
                  plan.earlyColumns().stream(),
                  plan.checks().stream().map(EarlyCheck::buildAddAction))
              .map(action -> "ALTER TABLE " + table + " " + action)
              .toList());
      VerbatimSql.executeAll(
          connection,
          indexes.stream()
              .map(
                  index ->
                      index.buildCreateStatement(
                          PartitionNamespaces.ofSingleNamespace(layout.shadowNamespace()), false))
              .toList());
      for (EarlyCheck check : plan.checks()) {
        VerbatimSql.executeAll(
            connection,
            expected.stream()
                .skip(1)
                .map(
                    partition ->
                        check.buildValidateStatement(layout.qualifyShadow(partition.name())))
                .toList());
      }
      executeWithoutScan(swapStatements);
    } catch (SQLException failure) {
      if (failure instanceof CopyRequiredException || SqlFailures.isTransient(failure)) {
        throw failure;
      }
      throw new CopyRequiredException(
          "the statements cannot be divided into steps: " + SqlFailures.describeFailure(failure));
    }
    List<RelationDescription> actual = RelationDescription.readHierarchy(connection, table);
    for (int index = 0; index < expected.size(); index++) {
      List<String> differences = expected.get(index).findDifferences(actual.get(index));
      if (!differences.isEmpty()) {
        throw new CopyRequiredException(
            "separate steps would give another result: " + differences.getFirst());
      }
    }
  }

  private void executeWithoutScan(List<String> statements) throws SQLException {
    CopyCounters before = CopyCounters.readCounters(connection, layout);
    ClientSearchPath.executeScript(connection, layout, String.join(";\n", statements));
    if (CopyCounters.readCounters(connection, layout).scanCount() != before.scanCount()) {
      throw new CopyRequiredException(CopyCounters.SCAN_REASON);
    }
  }
}
