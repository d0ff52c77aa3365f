package dev.lockstep.postgres.change.move;

import static dev.lockstep.core.Sql.quoteIdentifier;
import static java.util.Objects.requireNonNull;

import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.ColumnSetting;
import dev.lockstep.core.model.Move;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableIndexes;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.build.IncrementalBuild;
import dev.lockstep.postgres.change.build.copy.DetachedPartition;
import dev.lockstep.postgres.change.build.copy.FrozenCopier;
import dev.lockstep.postgres.change.plan.CheckConstraint;
import dev.lockstep.postgres.change.plan.ColumnLineage;
import dev.lockstep.postgres.change.plan.DdlStatement;
import dev.lockstep.postgres.change.plan.HierarchyDefinition;
import dev.lockstep.postgres.change.plan.IndexDefinition;
import dev.lockstep.postgres.change.plan.OwnedSequence;
import dev.lockstep.postgres.change.plan.PlanConstants;
import dev.lockstep.postgres.change.plan.Projection;
import dev.lockstep.postgres.change.plan.ReservedNames;
import dev.lockstep.postgres.change.plan.RowMapping;
import dev.lockstep.postgres.change.plan.ShadowDdl;
import dev.lockstep.postgres.change.shadow.CloneCheck;
import dev.lockstep.postgres.table.TableDdl;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The empty new versions of moving partitions, and how their rows derive from the source's.
 *
 * @param sourceKey the primary key of the source, in index order
 * @param targetKey the same columns in the new schema
 * @param partitions by name
 */
public record MoveTemplate(
    Projection row,
    Projection locator,
    Projection verified,
    String rowHash,
    List<String> sourceKey,
    List<String> targetKey,
    Map<String, DetachedPartition> partitions) {
  /**
   * Throws 0A000 unless another shard can build these local partitions exactly. It has no effect.
   */
  public static void checkMovable(
      Connection connection, TableLayout layout, ChangePlan plan, List<Move> moves)
      throws SQLException {
    TableLayout scratch = layout.withScratchNamespace();
    Jdbc.execute(connection, "SAVEPOINT move_check");
    CloneCheck.checkClone(connection, cloneTables(connection, scratch, moves));
    convertTables(connection, scratch, plan, List.of());
    Jdbc.execute(connection, "ROLLBACK TO move_check; RELEASE move_check");
  }

  /** Creates the partitions in the shadow namespace, without a parent and without indexes. */
  static MoveTemplate createTables(
      Connection connection, TableLayout layout, ChangePlan plan, List<Move> moves)
      throws SQLException {
    cloneTables(connection, layout, moves);
    return convertTables(connection, layout, plan, moves);
  }

  private static HierarchyDefinition cloneTables(
      Connection connection, TableLayout layout, List<Move> moves) throws SQLException {
    HierarchyDefinition live = HierarchyDefinition.readHierarchy(connection, layout);
    Jdbc.execute(connection, WriterLocks.SET_LONG_LOCK_TIMEOUT);
    live.withoutPartitions().createShadow(connection);
    for (Move move : moves) {
      new TableDdl(layout.shadowNamespace(), layout.tableName())
          .createPartition(connection, move.partition(), move.keyType());
      for (ColumnSetting setting : move.columnSettings()) {
        applyColumnSetting(connection, layout.qualifyShadow(move.partition().name()), setting);
      }
    }
    // A generated name can be the required name of another index, so all are freed first.
    List<String> renames = new ArrayList<>();
    for (Move move : moves) {
      for (IndexDefinition index :
          IndexDefinition.readIndexes(connection, layout.qualifyShadow(move.partition().name()))) {
        String name = move.indexNames().getOrDefault(index.parentName(), index.name());
        if (!name.equals(index.name())) {
          String temporaryName = "lockstep_renamed_" + renames.size();
          renames.addFirst(buildRename(layout, index.name(), temporaryName));
          renames.addLast(buildRename(layout, temporaryName, name));
        }
      }
    }
    VerbatimSql.executeAll(connection, renames);
    return live;
  }

  private static void applyColumnSetting(Connection connection, String table, ColumnSetting setting)
      throws SQLException {
    String prefix = "ALTER TABLE " + table + " ALTER " + quoteIdentifier(setting.column());
    Jdbc.execute(connection, prefix + " SET COMPRESSION " + quoteIdentifier(setting.compression()));
    if (setting.statisticsTarget() >= 0) {
      Jdbc.execute(connection, prefix + " SET STATISTICS " + setting.statisticsTarget());
    }
  }

  private static String buildRename(TableLayout layout, String indexName, String newName) {
    return "ALTER INDEX "
        + layout.qualifyShadow(indexName)
        + " RENAME TO "
        + quoteIdentifier(newName);
  }

  private static MoveTemplate convertTables(
      Connection connection, TableLayout layout, ChangePlan plan, List<Move> moves)
      throws SQLException {
    List<Long> sequenceOids = readSequenceOids(connection, layout);
    ShadowDdl.Result result =
        ShadowDdl.applyStatements(
            connection,
            layout,
            plan.statements().isEmpty()
                ? List.of()
                : DdlStatement.parseStatements(plan.statements(), layout),
            PlanConstants.readFromPlan(plan),
            ReservedNames.readFrom(plan.constants()));
    RowMapping mapping = result.mapping();
    checkCondition(
        sequenceOids.containsAll(readSequenceOids(connection, layout)),
        "the change creates a sequence");
    checkCondition(
        result.swapStatements().isEmpty(),
        "the change alters a sequence or validates an intermediate schema");
    checkCondition(
        IncrementalBuild.preservesKeyOrder(
            connection, layout, ColumnLineage.readLineage(connection, layout, mapping)),
        "the change modifies the values or the column order of the primary key");
    checkCondition(
        FrozenCopier.hasBinaryTypes(connection, layout, mapping),
        "a column has an uncommon type, or a user-defined one other than an enum");
    List<String> targetKey = TableIndexes.readKeyColumns(connection, layout.getShadowTable());
    // Existing rows may violate a NOT VALID constraint, so a partition receives it only at the
    // swap.
    for (CheckConstraint constraint :
        CheckConstraint.readConstraints(connection, layout.getShadowTable())) {
      if (!constraint.validated()) {
        Jdbc.execute(connection, constraint.buildDropStatement(layout.shadowNamespace()));
      }
    }
    Map<String, DetachedPartition> partitions = new HashMap<>();
    for (Move move : moves) {
      String name = move.partition().name();
      partitions.put(
          name, DetachedPartition.detachPartition(connection, layout, name, layout.getLiveTable()));
    }
    Jdbc.execute(connection, "DROP TABLE " + layout.getShadowTable());
    return new MoveTemplate(
        mapping.row(),
        mapping.locator(),
        mapping.verified(),
        mapping.rowHash(),
        TableIndexes.readKeyColumns(connection, layout.getLiveTable()),
        targetKey,
        partitions);
  }

  private static List<Long> readSequenceOids(Connection connection, TableLayout layout)
      throws SQLException {
    return OwnedSequence.readSequences(connection, layout, layout.getShadowTable()).stream()
        .map(OwnedSequence::oid)
        .toList();
  }

  private static void checkCondition(boolean holds, String violation) throws SQLException {
    if (!holds) {
      throw SqlFailures.createRefusal(violation);
    }
  }

  DetachedPartition getPartition(Move move) {
    return requireNonNull(partitions.get(move.partition().name()));
  }
}
