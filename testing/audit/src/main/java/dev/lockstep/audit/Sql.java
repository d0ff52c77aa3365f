package dev.lockstep.audit;

import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** JDBC utilities. */
final class Sql {
  @FunctionalInterface
  interface SqlFunction<A, R> {
    R apply(A argument) throws SQLException;
  }

  private Sql() {}

  /** Connects to a {@code postgresql://} URL with credentials. */
  static Connection openConnection(String url, int socketTimeoutSeconds) throws SQLException {
    URI uri = URI.create(url);
    String[] login = uri.getUserInfo().split(":", 2);
    return DriverManager.getConnection(
        "jdbc:postgresql://%s:%d%s?connectTimeout=3&loginTimeout=10&socketTimeout=%d&%s"
            .formatted(
                uri.getHost(),
                uri.getPort(),
                uri.getPath(),
                socketTimeoutSeconds,
                Objects.toString(uri.getRawQuery(), "")),
        login[0],
        login.length > 1 ? login[1] : "");
  }

  static void executeScript(Connection connection, String script) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(script);
    }
  }

  static <T> List<T> queryList(
      Connection connection, String query, SqlFunction<ResultSet, T> mapper, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(query)) {
      bindParameters(statement, List.of(parameters));
      List<T> values = new ArrayList<>();
      try (ResultSet row = statement.executeQuery()) {
        while (row.next()) {
          values.add(mapper.apply(row));
        }
      }
      return values;
    }
  }

  /** Returns the values of {@code mapper} by the text of the first column. */
  static <T> Map<String, T> queryMap(
      Connection connection, String query, SqlFunction<ResultSet, T> mapper, Object... parameters)
      throws SQLException {
    return queryList(
            connection, query, row -> Map.entry(row.getString(1), mapper.apply(row)), parameters)
        .stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  static void bindParameters(PreparedStatement statement, List<?> parameters) throws SQLException {
    for (int index = 0; index < parameters.size(); index++) {
      statement.setObject(index + 1, parameters.get(index));
    }
  }

  static String formatError(SQLException failure) {
    SQLException cause = Objects.requireNonNullElse(failure.getNextException(), failure);
    return cause.getSQLState() + " " + cause.getMessage();
  }
}
