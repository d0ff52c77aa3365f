package dev.lockstep.acceptance.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;

/**
 * Runs each operation through a gateway and on plain PostgreSQL, and compares column names, column
 * types, rows, row counts and SQLSTATEs. Closing the session fails the test if any differed.
 */
final class DifferentialSession implements AutoCloseable {
  interface Operation {
    List<String> run(Connection connection) throws SQLException;
  }

  private static final String ERROR_PREFIX = "SQLSTATE ";

  private final Connection gateway;
  private final Connection reference;
  private final List<String> differences = new ArrayList<>();
  private int refusalCount;

  DifferentialSession(Connection gateway, Connection reference) {
    this.gateway = gateway;
    this.reference = reference;
  }

  /**
   * Runs a resource with one statement per line. A statement must succeed on PostgreSQL unless it
   * ends with {@code -- error}; with {@code -- unsupported} the gateway must answer 0A000.
   */
  void compareScript(String resourceName) throws IOException {
    try (InputStream input = getClass().getResourceAsStream(resourceName)) {
      for (String sql : new String(input.readAllBytes(), UTF_8).lines().toList()) {
        if (sql.endsWith("-- unsupported")) {
          compareResults(
              sql,
              runOperation(gateway, connection -> executeSql(connection, sql)),
              List.of(ERROR_PREFIX + "0A000"));
        } else if (!sql.isBlank()
            && !sql.startsWith("--")
            && compareSql(sql) == sql.endsWith("-- error")) {
          differences.add(sql + "\n  does not have the declared outcome on PostgreSQL");
        }
      }
    }
  }

  /**
   * Returns whether PostgreSQL accepted the statement. Upper-case ORDER BY must be a total order.
   */
  boolean compareSql(String sql, Object... parameters) {
    return compareOperation(
        sql + " " + Arrays.toString(parameters),
        connection -> executeSql(connection, sql, parameters));
  }

  /** Like {@link #compareSql}, but the gateway may answer 0A000; the result is then false. */
  boolean compareUnlessRefused(String sql) {
    Operation operation = connection -> executeSql(connection, sql);
    List<String> actual = runOperation(gateway, operation);
    if (actual.getFirst().equals(ERROR_PREFIX + "0A000")) {
      refusalCount++;
      return false;
    }
    List<String> expected = runOperation(reference, operation);
    int differenceCount = differences.size();
    compareResults(sql, actual, expected);
    differences.subList(differenceCount, differences.size()).forEach(System.out::println);
    return !isError(expected);
  }

  /**
   * Like {@link #compareSql}, but fails at once: with the gateway's SQLException, or with an
   * AssertionError for another result. PostgreSQL must accept {@code sql}.
   */
  void assertSameResult(String sql) throws SQLException {
    List<String> expected = runOperation(reference, connection -> executeSql(connection, sql));
    if (isError(expected) || !differences.isEmpty()) {
      throw new IllegalStateException(
          "PostgreSQL answers %s with %s; earlier differences: %s"
              .formatted(sql, expected, differences));
    }
    assertThat(executeSql(gateway, sql)).as(sql).isEqualTo(expected);
  }

  int getRefusalCount() {
    return refusalCount;
  }

  boolean compareOperation(String description, Operation operation) {
    List<String> expected = runOperation(reference, operation);
    compareResults(description, runOperation(gateway, operation), expected);
    return !isError(expected);
  }

  private void compareResults(String description, List<String> actual, List<String> expected) {
    int lineCount = isError(expected) ? 1 : Math.max(actual.size(), expected.size());
    for (int index = 0; index < lineCount; index++) {
      if (index >= Math.min(actual.size(), expected.size())
          || !actual.get(index).equals(expected.get(index))) {
        differences.add(
            "%.700s%n  from line %d expected %.300s%n  but was %.300s"
                .formatted(
                    description,
                    index,
                    expected.subList(index, expected.size()),
                    actual.subList(index, actual.size())));
        return;
      }
    }
  }

  private static boolean isError(List<String> result) {
    return !result.isEmpty() && result.getFirst().startsWith(ERROR_PREFIX);
  }

  private static List<String> runOperation(Connection connection, Operation operation) {
    try {
      return operation.run(connection);
    } catch (SQLException error) {
      return List.of(ERROR_PREFIX + error.getSQLState(), error.getMessage());
    }
  }

  private static List<String> executeSql(Connection connection, String sql, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      if (!statement.execute()) {
        return List.of("row count " + statement.getUpdateCount());
      }
      List<String> lines = formatRows(statement.getResultSet());
      if (!sql.contains("ORDER BY") && !sql.matches("INSERT.* VALUES .*")) {
        Collections.sort(lines.subList(1, lines.size()));
      }
      return lines;
    }
  }

  /** Returns a line for the column names and types, and a line for each row. */
  static List<String> formatRows(ResultSet rows) throws SQLException {
    try (rows) {
      ResultSetMetaData columns = rows.getMetaData();
      List<String> header = new ArrayList<>();
      for (int column = 1; column <= columns.getColumnCount(); column++) {
        header.add(columns.getColumnLabel(column) + " " + columns.getColumnTypeName(column));
      }
      List<String> lines = new ArrayList<>(List.of(header.toString()));
      while (rows.next()) {
        List<String> values = new ArrayList<>();
        for (int column = 1; column <= header.size(); column++) {
          values.add(
              header.get(column - 1).endsWith(" bytea") && rows.getBytes(column) != null
                  ? HexFormat.of().formatHex(rows.getBytes(column))
                  : rows.getString(column));
        }
        lines.add(values.toString());
      }
      return lines;
    }
  }

  @Override
  public void close() throws SQLException {
    try (gateway;
        reference) {
      assertThat(differences)
          .withFailMessage(
              "%d differences with seed %d:%n%s",
              differences.size(),
              DifferentialFixture.SEED,
              String.join("\n", differences.stream().limit(40).toList()))
          .isEmpty();
    }
  }
}
