package dev.lockstep.postgres.change;

import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs generated statements that embed a user's expressions, in which a question mark is an
 * operator and not a JDBC parameter.
 */
public final class VerbatimSql {
  private VerbatimSql() {}

  /** Executes {@code statements} in one round trip. */
  public static void executeAll(Connection connection, List<String> statements)
      throws SQLException {
    if (!statements.isEmpty()) {
      Jdbc.execute(connection, String.join(";\n", statements));
    }
  }

  /** Executes a write and returns its row count. */
  public static long executeUpdate(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      return statement.executeLargeUpdate(sql);
    }
  }

  /** Executes {@code script} and returns the rows of its first query. */
  public static <T> List<T> queryList(
      Connection connection, String script, Jdbc.RowMapper<T> mapper) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      boolean hasRows = statement.execute(script);
      while (!hasRows && statement.getUpdateCount() != -1) {
        hasRows = statement.getMoreResults();
      }
      List<T> values = new ArrayList<>();
      try (ResultSet rows = statement.getResultSet()) {
        while (rows.next()) {
          values.add(mapper.mapRow(rows));
        }
      }
      return values;
    }
  }

  /** Executes {@code script}, whose first query returns exactly one row. */
  public static <T> T queryOne(Connection connection, String script, Jdbc.RowMapper<T> mapper)
      throws SQLException {
    return queryList(connection, script, mapper).getFirst();
  }

  /** Reads a column of type text[] that is not null and has no null elements. */
  public static List<String> getStrings(ResultSet row, String column) throws SQLException {
    return List.of((String[]) row.getArray(column).getArray());
  }
}
