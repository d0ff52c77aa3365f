package dev.lockstep.postgres.change.plan;

import static dev.lockstep.core.Sql.quoteIdentifier;
import static java.util.stream.Collectors.joining;

import dev.lockstep.core.Sql;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.plan.ColumnDefinition.KeyRole;
import dev.lockstep.postgres.change.plan.RowPipeline.Kind;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * How rows of the live table correspond to rows of the shadow.
 *
 * @param row computes every column that an INSERT into the shadow must supply
 * @param locator computes the columns by which the shadow copy of a live row is found
 * @param verified computes the columns whose values are reproducible
 * @param rowHash an expression that hashes the columns of {@code verified}
 * @param sourceKey the primary key of the live table
 * @param loggedColumns the source key and the live columns that the locator reads
 * @param requiresLocatorIndex whether the locator differs from the shadow's primary key
 * @param sourceOperators compare the columns of the live table; not stored
 * @param targetOperators compare the columns of the shadow; not stored
 */
public record RowMapping(
    Projection row,
    Projection locator,
    Projection verified,
    String rowHash,
    List<String> sourceKey,
    List<String> loggedColumns,
    boolean requiresLocatorIndex,
    KeyOperators sourceOperators,
    KeyOperators targetOperators) {
  /**
   * A record's hash is linear in the hashes of its fields. Without the outer hash, a sum over rows
   * would miss a value that two rows have exchanged.
   */
  private static final String HASH_PREFIX = "hashint8extended(hash_record_extended(ROW(";

  private static final String HASH_SUFFIX = "), 0), 0)";

  /** Creates a mapping whose key comparisons depend on the search_path. */
  public RowMapping(
      Projection row,
      Projection locator,
      Projection verified,
      String rowHash,
      List<String> sourceKey,
      List<String> loggedColumns,
      boolean requiresLocatorIndex) {
    this(
        row,
        locator,
        verified,
        rowHash,
        sourceKey,
        loggedColumns,
        requiresLocatorIndex,
        KeyOperators.UNQUALIFIED,
        KeyOperators.UNQUALIFIED);
  }

  /**
   * Derives the mapping from the columns before and after the DDL.
   *
   * @param routineAssertions must hold whenever a row or a locator is computed
   * @param rowAssertions must hold for each live row that is converted
   * @throws SQLException with state 0A000 if no key identifies a row in both schemas
   */
  static RowMapping deriveMapping(
      List<ColumnDefinition> source,
      List<ColumnDefinition> target,
      RowPipeline pipeline,
      List<String> routineAssertions,
      List<String> rowAssertions)
      throws SQLException {
    List<String> sourceKey = getImmediateKey(source);
    if (sourceKey.isEmpty()) {
      throw SqlFailures.createRefusal("the table has no primary key, or a deferrable one");
    }
    if (target.stream().allMatch(column -> column.keyRole() == KeyRole.NONE)) {
      throw SqlFailures.createRefusal(
          "the table must keep a primary key: add the new one in the same change");
    }
    List<String> targetKey = getImmediateKey(target);
    boolean usesTargetKey =
        !targetKey.isEmpty()
            && targetKey.stream().allMatch(name -> pipeline.hasKind(name, Kind.IMMUTABLE));
    List<String> locator = usesTargetKey ? targetKey : findSurvivingKey(source, target, pipeline);
    Set<String> loggedColumns = new LinkedHashSet<>(sourceKey);
    loggedColumns.addAll(pipeline.getSourceColumns(locator));
    Predicate<ColumnDefinition> isVerified =
        column -> !column.isGenerated() && pipeline.hasKind(column.name(), Kind.STABLE);
    return new RowMapping(
        pipeline.buildProjection(
            ColumnDefinition.selectNames(target, column -> !column.isGenerated()),
            Stream.concat(routineAssertions.stream(), rowAssertions.stream()).toList()),
        pipeline.buildProjection(locator, routineAssertions),
        pipeline.buildProjection(ColumnDefinition.selectNames(target, isVerified), List.of()),
        target.stream()
            .filter(isVerified)
            .map(RowMapping::buildHashInput)
            .collect(joining(", ", HASH_PREFIX, HASH_SUFFIX)),
        sourceKey,
        List.copyOf(loggedColumns),
        !usesTargetKey);
  }

  /**
   * Returns a statement that converts the rows of {@code sourceQuery} and inserts them into {@code
   * table}.
   */
  public String buildInsert(String table, String sourceQuery) {
    return "INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE %s"
        .formatted(table, Sql.joinIdentifiers(row.columns()), row.applyTo(sourceQuery));
  }

  /** Returns an expression that hashes {@code columnNames} of {@code table}, on any server. */
  public static String buildHash(Connection connection, String table, List<String> columnNames)
      throws SQLException {
    return ColumnDefinition.readColumns(connection, table).stream()
        .filter(column -> columnNames.contains(column.name()))
        .map(RowMapping::buildHashInput)
        .collect(joining(", ", HASH_PREFIX, HASH_SUFFIX));
  }

  /** Returns this mapping with key comparisons that do not depend on the search_path. */
  public RowMapping qualifyOperators(Connection connection, TableLayout layout)
      throws SQLException {
    return new RowMapping(
        row,
        locator,
        verified,
        rowHash,
        sourceKey,
        loggedColumns,
        requiresLocatorIndex,
        KeyOperators.readOperators(connection, layout.getLiveTable()),
        KeyOperators.readOperators(connection, layout.getShadowTable()));
  }

  /** Returns a condition that compares the source key of two relations. */
  public String buildSourceKeyMatch(String leftAlias, String rightAlias) {
    return sourceOperators.buildMatch(leftAlias, rightAlias, sourceKey);
  }

  /** Returns a condition that compares the locator of two relations. */
  public String buildLocatorMatch(String leftAlias, String rightAlias) {
    return targetOperators.buildMatch(leftAlias, rightAlias, locator.columns());
  }

  private static List<String> getImmediateKey(List<ColumnDefinition> columns) {
    return ColumnDefinition.selectNames(columns, column -> column.keyRole() == KeyRole.IMMEDIATE);
  }

  private static List<String> findSurvivingKey(
      List<ColumnDefinition> source, List<ColumnDefinition> target, RowPipeline pipeline)
      throws SQLException {
    List<Integer> keyNumbers =
        source.stream()
            .filter(column -> column.keyRole() == KeyRole.IMMEDIATE)
            .map(ColumnDefinition::number)
            .toList();
    List<String> key =
        ColumnDefinition.selectNames(
            target,
            column ->
                // The replay finds no row by a NULL.
                keyNumbers.contains(column.number())
                    && pipeline.hasKind(
                        column.name(), column.notNull() ? Kind.IMMUTABLE : Kind.COLUMN));
    if (key.size() < keyNumbers.size()) {
      throw SqlFailures.createRefusal(
          "neither the old nor the new primary key identifies a row in both schemas: a converted"
              + " key column must be NOT NULL and use only IMMUTABLE functions. Add the new key in"
              + " one change, and drop or convert the old key's columns in another");
    }
    return key;
  }

  private static String buildHashInput(ColumnDefinition column) {
    String value = quoteIdentifier(column.name()) + (column.hashable() ? "" : "::text");
    return column.collation() == null ? value : value + " COLLATE \"C\"";
  }
}
