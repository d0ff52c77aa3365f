package dev.lockstep.postgres.change.plan;

import static dev.lockstep.core.Sql.quoteIdentifier;
import static java.util.stream.Collectors.joining;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A row mapping, and which live column each shadow column repeats. PostgreSQL's planner simplifies
 * the mapping's expressions; anything but a plain column or a widened integer counts as converted.
 *
 * @param columns the columns of the shadow, except the generated ones
 * @param variableSourceColumns the live columns of variable length
 */
@SuppressWarnings("InlineFormatString") // The SQL template is too long to inline.
public record ColumnLineage(
    RowMapping mapping, List<Column> columns, List<String> variableSourceColumns) {
  /**
   * One column of the shadow.
   *
   * @param source the live column that has the same value, or null
   * @param injectiveSource the live column whose distinct values stay distinct in this one, or null
   */
  public record Column(
      String name,
      @Nullable String source,
      @Nullable String injectiveSource,
      boolean isVariableLength,
      boolean isAlwaysIdentity) {}

  private static final String QUERY_COLUMNS =
      """
      WITH output AS (
        SELECT name, plan -> 'Output' ->> (position::integer - 1) AS expression
        FROM (SELECT ?::jsonb -> 0 -> 'Plan') explained(plan),
          unnest(?::text[]) WITH ORDINALITY names(name, position)
        WHERE plan ->> 'Node Type' = 'Function Scan')
      SELECT target.attname, CASE WHEN is_equal THEN source_name END, source_name,
        target.attlen = -1, target.attidentity = 'a'
      FROM pg_attribute target LEFT JOIN output ON name = target.attname LEFT JOIN LATERAL (
          SELECT source.attname AS source_name,
            source.atttypid = target.atttypid OR target.atttypid = ANY ('{int2,int4,int8}'::regtype[]) AS is_equal
          FROM pg_attribute source,
            unnest(ARRAY[quote_ident(source.attname), 'lockstep_row.' || quote_ident(source.attname)]) reference
          WHERE source.attrelid = ?::regclass AND source.attnum > 0 AND (
            expression = reference AND (source.atttypid, source.atttypmod, source.attcollation)
              = (target.atttypid, target.atttypmod, target.attcollation)
            OR expression = format('(%s)::%s', reference, target.atttypid::regtype)
              AND source.atttypid = ANY ('{int2,int4,int8}'::regtype[])
              AND target.atttypid = ANY ('{int2,int4,int8,numeric,text,varchar}'::regtype[]))) repeated ON true
      WHERE target.attrelid = ?::regclass AND target.attname = ANY (?::text[]) ORDER BY target.attnum
      """;

  /**
   * Assigning a column its own value keeps the TOAST pointer. A value that exceeds the largest
   * block size is certainly stored out of line.
   */
  private static final String KEEP_EQUAL_VALUE =
      """
      CASE WHEN (pg_column_size(shadow.%1$s) > 2000 AND converted.%1$s IS NOT NULL) IS NOT TRUE THEN converted.%1$s
        WHEN pg_column_size(converted.%1$s) > 32768 AND %2$s THEN shadow.%1$s
        WHEN record_image_eq(ROW(CASE WHEN true THEN shadow.%1$s ELSE converted.%1$s END),
                             ROW(CASE WHEN false THEN shadow.%1$s ELSE converted.%1$s END)) THEN shadow.%1$s
        ELSE converted.%1$s END
      """;

  /** Analyzes {@code mapping}, and qualifies its operators. */
  public static ColumnLineage readLineage(
      Connection connection, TableLayout layout, RowMapping mapping) throws SQLException {
    String source =
        "SELECT * FROM unnest(ARRAY[]::%s[]) lockstep_row".formatted(layout.getLiveTable());
    String plan =
        VerbatimSql.queryOne(
            connection,
            "EXPLAIN (VERBOSE, FORMAT JSON) " + mapping.verified().applyTo(source),
            row -> row.getString(1));
    return new ColumnLineage(
        mapping.qualifyOperators(connection, layout),
        Jdbc.queryList(
            connection,
            QUERY_COLUMNS,
            row ->
                new Column(
                    row.getString(1),
                    row.getString(2),
                    row.getString(3),
                    row.getBoolean(4),
                    row.getBoolean(5)),
            plan,
            mapping.verified().columns().toArray(String[]::new),
            layout.getLiveTable(),
            layout.getShadowTable(),
            mapping.row().columns().toArray(String[]::new)),
        Jdbc.queryList(
            connection,
            "SELECT attname FROM pg_attribute WHERE attrelid = ?::regclass AND attlen = -1 AND NOT"
                + " attisdropped",
            row -> row.getString(1),
            layout.getLiveTable()));
  }

  /**
   * Returns whether both primary keys have the same values, so that no two rows share a locator.
   */
  public boolean preservesKey() {
    List<String> sources =
        columns.stream()
            .filter(column -> mapping.locator().columns().contains(column.name()))
            .map(Column::source)
            .filter(Objects::nonNull)
            .toList();
    return !mapping.requiresLocatorIndex()
        && sources.size() == mapping.locator().columns().size()
        && Set.copyOf(sources).equals(Set.copyOf(mapping.sourceKey()));
  }

  /** Returns whether two rows with equal locators are known to have equal live keys. */
  public boolean hasInjectiveLocator() {
    return columns.stream()
        .filter(column -> mapping.locator().columns().contains(column.name()))
        .map(Column::injectiveSource)
        .toList()
        .containsAll(mapping.sourceKey());
  }

  /** Returns a condition that aliases shadow and live have equal keys, if {@link #preservesKey}. */
  public String buildPreservedKeyMatch() {
    return columns.stream()
        .filter(column -> mapping.locator().columns().contains(column.name()))
        .map(
            column ->
                "shadow.%s %s live.%s"
                    .formatted(
                        quoteIdentifier(column.name()),
                        mapping.targetOperators().operators().getOrDefault(column.name(), "="),
                        quoteIdentifier(Objects.requireNonNull(column.source()))))
        .collect(joining(" AND "));
  }

  /**
   * Returns an UPDATE that overwrites rows of {@code shadowTable}, aliased shadow, without storing
   * their unchanged large values again. It skips a row whose GENERATED ALWAYS identity differs.
   *
   * @param from must not have a subquery with large values, because the UPDATE would read them
   * @param sourceQuery selects the live row
   * @param toastUnchanged a condition that no out-of-line value of the live row has changed
   */
  public String buildUpdate(
      String shadowTable,
      String from,
      String condition,
      String sourceQuery,
      String toastUnchanged) {
    List<Column> assigned = columns.stream().filter(column -> !column.isAlwaysIdentity()).toList();
    String assignment =
        "(%s) = (SELECT %s FROM (%s) converted)"
            .formatted(
                assigned.stream()
                    .map(column -> quoteIdentifier(column.name()))
                    .collect(joining(", ")),
                assigned.stream()
                    .map(column -> buildValue(column, toastUnchanged))
                    .collect(joining(", ")),
                mapping.row().applyTo(sourceQuery));
    String identityMatch =
        columns.stream()
            .filter(Column::isAlwaysIdentity)
            .map(Column::name)
            .filter(mapping.verified().columns()::contains)
            .map(
                name ->
                    " AND shadow.%1$s = (SELECT %1$s FROM (%2$s) converted)"
                        .formatted(quoteIdentifier(name), mapping.verified().applyTo(sourceQuery)))
            .collect(joining());
    return "UPDATE %s shadow SET %s FROM %s WHERE %s"
        .formatted(
            shadowTable,
            assigned.isEmpty()
                ? quoteIdentifier(columns.getFirst().name()) + " = DEFAULT"
                : assignment,
            from,
            assigned.isEmpty() ? "false" : condition + identityMatch);
  }

  /** Returns an expression for the stored bytes of the variable-length values of a live row. */
  public String buildLiveRowSize(String alias) {
    return buildSize(alias, variableSourceColumns.stream());
  }

  /** Like {@link #buildLiveRowSize}, but omits the values that the shadow stores unconverted. */
  public String buildConvertedSize(String alias) {
    return buildSize(
        alias,
        variableSourceColumns.stream()
            .filter(name -> columns.stream().noneMatch(column -> name.equals(column.source()))));
  }

  /** Returns an expression for the stored bytes of the variable-length values of a shadow row. */
  public String buildShadowRowSize(String alias) {
    return buildSize(alias, columns.stream().filter(Column::isVariableLength).map(Column::name));
  }

  private static String buildSize(String alias, Stream<String> names) {
    return names
        .map(
            name -> " + coalesce(pg_column_size(%s.%s), 0)".formatted(alias, quoteIdentifier(name)))
        .collect(joining("", "(0::bigint", ")"));
  }

  private static String buildValue(Column column, String toastUnchanged) {
    String name = quoteIdentifier(column.name());
    return column.isVariableLength()
        ? KEEP_EQUAL_VALUE.formatted(name, column.source() == null ? "false" : toastUnchanged)
        : "converted." + name;
  }
}
