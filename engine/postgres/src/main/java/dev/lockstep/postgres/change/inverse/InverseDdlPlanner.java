package dev.lockstep.postgres.change.inverse;

import static dev.lockstep.core.Sql.quoteIdentifier;

import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.HiddenObjects;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ClientSearchPath;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.check.ScratchTable;
import dev.lockstep.postgres.change.inplace.EarlyVisibility;
import dev.lockstep.postgres.change.inverse.TableObject.Kind;
import dev.lockstep.postgres.change.plan.AlterAction;
import dev.lockstep.postgres.change.plan.DdlStatement;
import dev.lockstep.postgres.definition.CatalogObject;
import dev.lockstep.postgres.definition.RelationDescription;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the DDL that reverts a change without reading a row or rejecting a write. It compares an
 * empty copy of the table before and after the change, and accepts the result only if running it
 * there restores the original definition.
 */
public final class InverseDdlPlanner {
  private static final Set<DdlStatement.Kind> SEQUENCE_KINDS =
      Set.of(
          DdlStatement.Kind.ALTER_SEQUENCE,
          DdlStatement.Kind.SEQUENCE_OWNERSHIP,
          DdlStatement.Kind.DROP_SEQUENCE);

  /**
   * The analysis of a change.
   *
   * @param addedColumns the names of the columns that any revert discards
   * @param hiddenObjects the dropped objects, which the revert restores after {@code statements}
   * @param obstacle why {@code statements} cannot revert the change, or null if they can
   */
  public record Result(
      List<String> statements,
      List<String> addedColumns,
      HiddenObjects hiddenObjects,
      @Nullable String obstacle) {}

  private final String table;
  private final List<TableObject> before;
  private final List<TableObject> after;

  private InverseDdlPlanner(String tableName, List<TableObject> before, List<TableObject> after) {
    this.table = quoteIdentifier(tableName);
    this.before = before;
    this.after = after;
  }

  /** Has no effect. {@code connection} must have the settings of {@code plan}. */
  public static Result planInverse(Connection connection, TableLayout layout, ChangePlan plan)
      throws SQLException {
    try (ScratchTable scratch = ScratchTable.createTable(connection, layout, List.of())) {
      String copy = scratch.layout().getShadowTable();
      Jdbc.execute(connection, "SET LOCAL extra_float_digits = 3; SET LOCAL jit = off");
      RelationDescription original = RelationDescription.readHierarchy(connection, copy).getFirst();
      List<TableObject> before = TableObject.readObjects(connection, copy);
      VerbatimSql.executeAll(connection, scratch.applyPlan(plan).swapStatements());
      var planner =
          new InverseDdlPlanner(
              layout.tableName(), before, TableObject.readObjects(connection, copy));
      var hidden =
          new HiddenObjects(planner.listDropped(Kind.COLUMN), planner.listDropped(Kind.INDEX));
      List<String> statements = planner.buildStatements(hidden);
      Optional<String> obstacle = findValueChange(layout, plan);
      if (obstacle.isEmpty()) {
        obstacle = HiddenObjectRules.findObstacle(connection, layout, plan, hidden);
      }
      if (obstacle.isEmpty() && !hidden.columns().isEmpty() && usesWholeRow(connection, copy)) {
        obstacle = Optional.of("a constraint or index on the whole row would see a dropped column");
      }
      if (obstacle.isEmpty()) {
        obstacle =
            rehearseStatements(scratch, statements, omitObjects(connection, original, hidden));
      }
      return new Result(
          statements,
          planner.streamAdded(Kind.COLUMN).map(TableObject::name).toList(),
          hidden,
          obstacle.orElse(null));
    }
  }

  /** The catalog does not show that such a statement has replaced stored values. */
  private static Optional<String> findValueChange(TableLayout layout, ChangePlan plan)
      throws SQLException {
    for (DdlStatement statement : DdlStatement.parseStatements(plan.statements(), layout)) {
      if (SEQUENCE_KINDS.contains(statement.kind())) {
        return Optional.of("the change modifies a sequence");
      }
      for (AlterAction action : statement.actions()) {
        if (action instanceof AlterAction.ChangeType
            || action instanceof AlterAction.ChangeExpression) {
          return Optional.of("the change converts or recomputes a column");
        }
      }
    }
    return Optional.empty();
  }

  private static boolean usesWholeRow(Connection connection, String table) throws SQLException {
    return RelationDescription.readHierarchy(connection, table).getFirst().objects().stream()
        .map(CatalogObject::definition)
        .anyMatch(EarlyVisibility::usesWholeRow);
  }

  /** A description has its names as quote_ident returns them. */
  private static RelationDescription omitObjects(
      Connection connection, RelationDescription table, HiddenObjects hidden) throws SQLException {
    String query = "SELECT quote_ident(name) FROM unnest(?::text[]) name";
    List<String> columns =
        Jdbc.queryList(
            connection,
            query,
            row -> row.getString(1),
            (Object) hidden.columns().toArray(String[]::new));
    List<String> indexes =
        Jdbc.queryList(
            connection,
            query,
            row -> row.getString(1),
            (Object) hidden.indexes().toArray(String[]::new));
    return table.withoutObjects(
        object ->
            (object.kind() == CatalogObject.Kind.COLUMN && columns.contains(object.name()))
                || (object.kind() == CatalogObject.Kind.INDEX && indexes.contains(object.name())));
  }

  /** The inverse adds no column, so it cannot change their order. */
  private static Optional<String> rehearseStatements(
      ScratchTable scratch, List<String> statements, RelationDescription original)
      throws SQLException {
    TableLayout layout = scratch.layout();
    try {
      for (DdlStatement statement : DdlStatement.parseStatements(statements, layout)) {
        ClientSearchPath.executeScript(
            scratch.connection(), layout, statement.redirectTo(layout.shadowNamespace()));
      }
    } catch (SQLException failure) {
      if (SqlFailures.isTransient(failure)) {
        throw failure;
      }
      return Optional.of("its inverse fails: " + SqlFailures.describeFailure(failure));
    }
    RelationDescription reverted =
        RelationDescription.readHierarchy(scratch.connection(), layout.getShadowTable()).getFirst();
    Set<String> position = Set.of("position");
    return original
        .withoutProperties(position)
        .findDifferences(reverted.withoutProperties(position))
        .stream()
        .findFirst()
        .map(difference -> "DDL alone cannot restore the table (" + difference + ")");
  }

  /** Drops the added objects under their new names, and then restores the old names. */
  private List<String> buildStatements(HiddenObjects hidden) {
    List<String> statements = new ArrayList<>();
    streamAdded(Kind.TRIGGER)
        .forEach(trigger -> statements.add("DROP TRIGGER " + trigger.quoteName() + " ON " + table));
    String indexes =
        streamAdded(Kind.INDEX).map(TableObject::quoteName).collect(Collectors.joining(", "));
    if (!indexes.isEmpty()) {
      statements.add("DROP INDEX " + indexes);
    }
    List<String> actions = new ArrayList<>();
    streamAdded(Kind.CONSTRAINT)
        .forEach(added -> actions.add("DROP CONSTRAINT " + added.quoteName()));
    // A generated column can use an earlier new column.
    streamAdded(Kind.COLUMN)
        .toList()
        .reversed()
        .forEach(added -> actions.add("DROP COLUMN " + added.quoteName()));
    List<String> renames = new ArrayList<>();
    for (TableObject original : before) {
      original
          .findIn(after)
          .ifPresent(
              modified -> {
                actions.addAll(listColumnActions(original, modified));
                if (!original.name().equals(modified.name())) {
                  renames.add(buildRename(modified, original));
                }
              });
    }
    if (actions.isEmpty() && (!hidden.isEmpty() || (statements.isEmpty() && renames.isEmpty()))) {
      // This selects the lock mode of the swap, and a plan without statements would denote a move.
      actions.add("DROP CONSTRAINT IF EXISTS lockstep_no_constraint");
    }
    if (!actions.isEmpty()) {
      statements.add("ALTER TABLE " + table + " " + String.join(", ", actions));
    }
    statements.addAll(renames);
    return statements;
  }

  private List<String> listDropped(Kind kind) {
    return before.stream()
        .filter(object -> object.kind() == kind && object.findIn(after).isEmpty())
        .map(TableObject::name)
        .toList();
  }

  private Stream<TableObject> streamAdded(Kind kind) {
    return after.stream()
        .filter(object -> object.kind() == kind && object.findIn(before).isEmpty());
  }

  /** SET NOT NULL would need a scan, and the object of a default could be dropped meanwhile. */
  private static List<String> listColumnActions(TableObject original, TableObject modified) {
    List<String> actions = new ArrayList<>();
    String prefix = "ALTER COLUMN " + modified.quoteName();
    if (modified.notNull() && !original.notNull()) {
      actions.add(prefix + " DROP NOT NULL");
    }
    if (!Objects.equals(original.defaultExpression(), modified.defaultExpression())
        && !original.defaultHasDependencies()) {
      actions.add(
          original.defaultExpression() == null
              ? prefix + " DROP DEFAULT"
              : prefix + " SET DEFAULT " + original.defaultExpression());
    }
    return actions;
  }

  private String buildRename(TableObject modified, TableObject original) {
    String names = modified.quoteName() + (modified.kind() == Kind.INDEX ? " RENAME TO " : " TO ");
    return (modified.kind() == Kind.INDEX
            ? "ALTER INDEX "
            : "ALTER TABLE " + table + " RENAME " + modified.kind() + " ")
        + names
        + original.quoteName();
  }
}
