package dev.lockstep.postgres.change.retain;

import static dev.lockstep.core.Sql.quoteIdentifier;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.plan.ColumnDefinition;
import dev.lockstep.postgres.change.plan.ColumnLineage;
import dev.lockstep.postgres.change.plan.RowMapping;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How the columns of the old schema correspond to those of the new one.
 *
 * @param columns the old columns, except the generated ones
 */
record ReverseMapping(List<Column> columns) {
  /** What the change did to the values of an old column. */
  enum Effect {
    /** The new column has the same values, possibly in another integer type. */
    PRESERVED,
    CONVERTED,
    DROPPED
  }

  /**
   * One column of the old schema.
   *
   * @param newName null if the column was dropped
   * @param writeMask the bit that marks a write to a CONVERTED column in the log, and otherwise 0
   * @param isEnum whether the old type is an enum, to which only text can be cast
   */
  record Column(
      String oldName,
      @Nullable String newName,
      Effect effect,
      long writeMask,
      boolean isKey,
      boolean isEnum) {
    /** Returns an expression that casts {@code newValue} to the type of {@code definition}. */
    String buildCast(ColumnDefinition definition, String newValue) {
      return definition.buildAssignmentCast(isEnum ? newValue + "::pg_catalog.text" : newValue);
    }

    String quoteNewName() {
      return quoteIdentifier(requireNonNull(newName));
    }
  }

  /** The sign bit of a write mask marks a row that an UPDATE moved from another partition. */
  static final long MOVED_ROW_MASK = Long.MIN_VALUE;

  private static final int MAX_CONVERTED_COUNT = Long.SIZE - 1;

  private static final String QUERY_ENUM_COLUMNS =
      """
      SELECT attname FROM pg_attribute JOIN pg_type ON oid = atttypid
      WHERE attrelid = ?::regclass AND typcategory = 'E'
      """;

  /**
   * Inverts {@code forward}, which maps the live table of {@code layout} to its shadow.
   *
   * @throws SQLException with state 0A000 if a later write could not be applied to the old schema
   */
  static ReverseMapping deriveMapping(Connection connection, TableLayout layout, RowMapping forward)
      throws SQLException {
    ColumnLineage lineage = ColumnLineage.readLineage(connection, layout, forward);
    if (!lineage.preservesKey()) {
      throw createRefusal(
          "it modifies the columns or the values of the primary key, by which the old rows are"
              + " found. A change between integer types is allowed");
    }
    List<String> enumNames =
        Jdbc.queryList(
            connection, QUERY_ENUM_COLUMNS, row -> row.getString(1), layout.getLiveTable());
    Map<Integer, ColumnDefinition> newColumns =
        ColumnDefinition.readColumns(connection, layout.getShadowTable()).stream()
            .collect(Collectors.toMap(ColumnDefinition::number, column -> column));
    List<Column> columns = new ArrayList<>();
    int convertedCount = 0;
    // The shadow starts as a clone without dropped columns.
    int shadowNumber = 0;
    for (ColumnDefinition old : ColumnDefinition.readColumns(connection, layout.getLiveTable())) {
      ColumnDefinition successor = newColumns.get(++shadowNumber);
      if (successor != null) {
        checkGeneration(old, successor);
      }
      if (old.isGenerated()) {
        continue;
      }
      Effect effect = successor == null ? Effect.DROPPED : getEffect(lineage, old, successor);
      if (effect == Effect.CONVERTED && convertedCount == MAX_CONVERTED_COUNT) {
        throw createRefusal("it converts more than " + MAX_CONVERTED_COUNT + " columns");
      }
      columns.add(
          new Column(
              old.name(),
              successor == null ? null : successor.name(),
              effect,
              effect == Effect.CONVERTED ? 1L << convertedCount++ : 0,
              forward.sourceKey().contains(old.name()),
              effect == Effect.CONVERTED && enumNames.contains(old.name())));
    }
    if (columns.stream()
            .filter(column -> column.isKey() && column.effect() == Effect.PRESERVED)
            .count()
        != forward.sourceKey().size()) {
      throw createRefusal("the primary key has a generated column");
    }
    return new ReverseMapping(columns);
  }

  private static Effect getEffect(
      ColumnLineage lineage, ColumnDefinition old, ColumnDefinition successor) {
    return lineage.columns().stream()
            .anyMatch(
                column ->
                    column.name().equals(successor.name()) && old.name().equals(column.source()))
        ? Effect.PRESERVED
        : Effect.CONVERTED;
  }

  private static void checkGeneration(ColumnDefinition old, ColumnDefinition successor)
      throws SQLException {
    if (old.isGenerated() && !successor.isGenerated()) {
      throw createRefusal(
          "column \"%s\" becomes writable, and the old schema would compute it again"
              .formatted(old.name()));
    }
    if (successor.identity() && !old.identity() && old.expression() != null) {
      throw createRefusal(
          "column \"%s\" gets an identity, whose values its old default could generate again"
              .formatted(old.name()));
    }
  }

  static SQLException createRefusal(String reason) {
    return SqlFailures.createRefusal("the change cannot be retained: " + reason);
  }

  /** Returns whether a retained row has values that its live row does not determine. */
  boolean hasOldValues() {
    return columns.stream().anyMatch(column -> column.effect() != Effect.PRESERVED);
  }

  boolean hasDroppedColumns() {
    return columns.stream().anyMatch(column -> column.effect() == Effect.DROPPED);
  }

  /** Returns the columns that {@code filter} accepts, in the order of the old schema. */
  List<Column> selectColumns(Predicate<Column> filter) {
    return columns.stream().filter(filter).toList();
  }

  /** Applies {@code formatter} to each key column, and joins the results with commas. */
  String joinKey(Function<Column, String> formatter) {
    return selectColumns(Column::isKey).stream().map(formatter).collect(joining(", "));
  }

  /**
   * Returns the name under which a work table stores a value of {@code column}. It cannot collide
   * with the table's own columns.
   */
  String getFieldName(String prefix, Column column) {
    return prefix + "_" + columns.indexOf(column);
  }
}
