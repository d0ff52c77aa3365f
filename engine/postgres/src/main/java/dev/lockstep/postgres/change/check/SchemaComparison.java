package dev.lockstep.postgres.change.check;

import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.ObjectDifference;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.plan.AlterAction;
import dev.lockstep.postgres.change.plan.ColumnDefinition;
import dev.lockstep.postgres.change.plan.DdlStatement;
import dev.lockstep.postgres.change.plan.IndexDefinition;
import dev.lockstep.postgres.change.plan.RowTrigger;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Compares the parent table's definition before and after a change, without effect. */
public final class SchemaComparison {
  /** Each type holds every value of those before it. */
  private static final List<String> EXACT_NUMBER_TYPES =
      List.of("smallint", "integer", "bigint", "numeric");

  private static final String QUERY_CONSTRAINTS =
      """
      SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint
      WHERE conrelid = ?::regclass AND contype <> 'n' AND conparentid = 0 ORDER BY conname
      """;

  private record SchemaObject(String kind, String definition, @Nullable ColumnDefinition column) {}

  private SchemaComparison() {}

  /** Returns the dropped and modified objects, and then the added ones. */
  public static List<ObjectDifference> listDifferences(
      Connection connection, TableLayout layout, ChangePlan plan) throws SQLException {
    Map<String, SchemaObject> oldObjects;
    Map<String, SchemaObject> newObjects;
    try (ScratchTable scratch = ScratchTable.createTable(connection, layout, List.of())) {
      oldObjects = readObjects(connection, scratch.layout());
      VerbatimSql.executeAll(connection, scratch.applyPlan(plan).swapStatements());
      newObjects = readObjects(connection, scratch.layout());
    }
    Set<String> computedColumns = listComputedColumns(layout, plan);
    List<ObjectDifference> differences = new ArrayList<>();
    oldObjects.forEach(
        (identity, before) -> {
          SchemaObject after = newObjects.remove(identity);
          String loss =
              before.column() == null
                  ? null
                  : describeLoss(
                      before.column(), after == null ? null : after.column(), computedColumns);
          String definition = after == null ? null : after.definition();
          if (loss != null || !before.definition().equals(definition)) {
            differences.add(
                new ObjectDifference(before.kind(), before.definition(), definition, loss));
          }
        });
    for (SchemaObject added : newObjects.values()) {
      differences.add(new ObjectDifference(added.kind(), null, added.definition(), null));
    }
    return differences;
  }

  /** A column's identity is its number, which tells a rename from a drop and an addition. */
  private static Map<String, SchemaObject> readObjects(Connection connection, TableLayout layout)
      throws SQLException {
    String table = layout.getShadowTable();
    Map<String, SchemaObject> objects = new LinkedHashMap<>();
    for (ColumnDefinition column : ColumnDefinition.readColumns(connection, table)) {
      String definition = formatColumn(column).replace(layout.shadowNamespace() + ".", "");
      objects.put("column " + column.number(), new SchemaObject("column", definition, column));
    }
    for (Map.Entry<String, String> constraint :
        Jdbc.queryList(
            connection,
            QUERY_CONSTRAINTS,
            row -> Map.entry(row.getString(1), row.getString(2)),
            table)) {
      objects.put(
          "constraint " + constraint.getKey(),
          new SchemaObject("constraint", constraint.getKey() + " " + constraint.getValue(), null));
    }
    for (IndexDefinition index : IndexDefinition.readIndexes(connection, table)) {
      if (index.constraintType().isEmpty()) {
        String definition =
            index.name() + (index.unique() ? " UNIQUE " : " ") + index.portableMethod();
        objects.put("index " + index.name(), new SchemaObject("index", definition, null));
      }
    }
    for (RowTrigger trigger : RowTrigger.readShadowTriggers(connection, layout)) {
      String definition =
          trigger
              .createStatement()
              .text()
              .replaceFirst("CREATE TRIGGER ", "")
              .replace(layout.shadowNamespace() + ".", "");
      objects.put("trigger " + trigger.name(), new SchemaObject("trigger", definition, null));
    }
    return objects;
  }

  private static String formatColumn(ColumnDefinition column) {
    String text =
        column.name()
            + " "
            + ("\"default\"".equals(column.collation()) ? column.type() : column.getCollatedType())
            + (column.notNull() ? " NOT NULL" : "");
    if (column.identity()) {
      return text + " GENERATED AS IDENTITY";
    }
    return column.expression() == null
        ? text
        : text + (column.isGenerated() ? " GENERATED AS " : " DEFAULT ") + column.expression();
  }

  private static Set<String> listComputedColumns(TableLayout layout, ChangePlan plan)
      throws SQLException {
    Set<String> names = new HashSet<>();
    for (DdlStatement statement : DdlStatement.parseStatements(plan.statements(), layout)) {
      for (AlterAction action : statement.actions()) {
        if (action instanceof AlterAction.ChangeType change && !change.using().isEmpty()) {
          names.add(change.column());
        }
      }
    }
    return names;
  }

  private static @Nullable String describeLoss(
      ColumnDefinition before, @Nullable ColumnDefinition after, Set<String> computedColumns) {
    if (before.isGenerated()) {
      return null;
    } else if (after == null) {
      return "every value of the column";
    } else if (computedColumns.contains(before.name()) || computedColumns.contains(after.name())) {
      return "the old values, which USING replaces";
    }
    int numberRank = EXACT_NUMBER_TYPES.indexOf(before.type());
    boolean isLossless =
        before.type().equals(after.type())
            || after.type().equals("text")
            || (numberRank >= 0 && numberRank < EXACT_NUMBER_TYPES.indexOf(after.type()));
    return isLossless ? null : "any precision that the new type lacks";
  }
}
