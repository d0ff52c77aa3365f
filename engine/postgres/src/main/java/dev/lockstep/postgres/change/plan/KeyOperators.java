package dev.lockstep.postgres.change.plan;

import dev.lockstep.core.Sql;
import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The equality operators of a table's columns, for SQL that runs without their schemas on the
 * search_path. An unqualified {@code =} would fail for ltree, and bypass the index for citext.
 *
 * @param operators the qualified operator of each column whose type is not built in
 */
public record KeyOperators(Map<String, String> operators) {
  /** Leaves every operator to the search_path. */
  public static final KeyOperators UNQUALIFIED = new KeyOperators(Map.of());

  private static final String QUERY =
      """
      WITH RECURSIVE attribute(name, type) AS (
        SELECT attname, atttypid FROM pg_attribute WHERE attrelid = ?::regclass AND attnum > 0
        UNION ALL SELECT name, typbasetype FROM attribute JOIN pg_type ON oid = type AND typtype = 'd')
      SELECT name, format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname)
      FROM attribute JOIN pg_opclass ON opcintype = type AND opcdefault
        JOIN pg_am method ON method.oid = opcmethod AND amname = 'btree'
        JOIN pg_amop ON (amopfamily, amoplefttype, amoprighttype, amopstrategy) = (opcfamily, type, type, 3)
        JOIN pg_operator operator ON operator.oid = amopopr
      WHERE oprnamespace <> 'pg_catalog'::regnamespace
      """;

  static KeyOperators readOperators(Connection connection, String table) throws SQLException {
    return new KeyOperators(
        Jdbc.queryList(
                connection, QUERY, row -> Map.entry(row.getString(1), row.getString(2)), table)
            .stream()
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
  }

  /** Returns a condition that compares {@code columns} of two relations. */
  String buildMatch(String leftAlias, String rightAlias, List<String> columns) {
    return columns.stream()
        .map(
            column ->
                "%1$s.%2$s %3$s %4$s.%2$s"
                    .formatted(
                        leftAlias,
                        Sql.quoteIdentifier(column),
                        operators.getOrDefault(column, "="),
                        rightAlias))
        .collect(Collectors.joining(" AND "));
  }
}
