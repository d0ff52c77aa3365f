package dev.lockstep.postgres;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Statement and transaction helpers over JDBC. */
public final class Jdbc {
  /** Converts the current row of a result set. */
  @FunctionalInterface
  public interface RowMapper<T> {
    T mapRow(ResultSet row) throws SQLException;
  }

  /** The body of a transaction that has a result. */
  @FunctionalInterface
  public interface TransactionBody<T> {
    T call(Connection connection) throws SQLException;
  }

  private Jdbc() {}

  /** Executes {@code sql} verbatim: question marks and braces have no JDBC meaning. */
  public static void execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(sql);
    }
  }

  /** Executes a parameterized write and returns its row count. */
  public static long update(Connection connection, String sql, @Nullable Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      bindParameters(statement, parameters);
      return statement.executeLargeUpdate();
    }
  }

  /** Returns every row of a parameterized query. */
  public static <T> List<T> queryList(
      Connection connection, String sql, RowMapper<T> mapper, @Nullable Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      bindParameters(statement, parameters);
      try (ResultSet rows = statement.executeQuery()) {
        List<T> values = new ArrayList<>();
        while (rows.next()) {
          values.add(mapper.mapRow(rows));
        }
        return values;
      }
    }
  }

  /** Returns the first row of a parameterized query, if it has one. */
  public static <T> Optional<T> queryOptional(
      Connection connection, String sql, RowMapper<T> mapper, @Nullable Object... parameters)
      throws SQLException {
    return queryList(connection, sql, mapper, parameters).stream().findFirst();
  }

  /** Returns the first row of a parameterized query that must have one. */
  public static <T> T queryOne(
      Connection connection, String sql, RowMapper<T> mapper, @Nullable Object... parameters)
      throws SQLException {
    return queryOptional(connection, sql, mapper, parameters)
        .orElseThrow(() -> new SQLException("query returned no row: " + sql, "P0002"));
  }

  /**
   * Runs a write in autocommit mode and returns its first row. It throws if the wait for a standby
   * was cancelled, which PostgreSQL reports only by a warning.
   */
  public static <T> T queryReplicated(Connection connection, String sql, RowMapper<T> mapper)
      throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery(sql)) {
      if (!row.next() || statement.getWarnings() != null) {
        throw new SQLException("the write committed without replication", statement.getWarnings());
      }
      return mapper.mapRow(row);
    }
  }

  /** Runs {@code body} in one transaction on an autocommit connection and returns its result. */
  public static <T> T callInTransaction(Connection connection, TransactionBody<T> body)
      throws SQLException {
    connection.setAutoCommit(false);
    try {
      T result = body.call(connection);
      connection.commit();
      connection.setAutoCommit(true);
      return result;
    } catch (SQLException | RuntimeException failure) {
      try {
        connection.rollback();
        connection.setAutoCommit(true);
      } catch (SQLException rollbackFailure) {
        failure.addSuppressed(rollbackFailure);
      }
      throw failure;
    }
  }

  /** Runs {@code body} in one transaction on an autocommit connection. */
  public static void runInTransaction(Connection connection, TransactionHook body)
      throws SQLException {
    callInTransaction(
        connection,
        transaction -> {
          body.run(transaction);
          return true;
        });
  }

  private static void bindParameters(PreparedStatement statement, @Nullable Object[] parameters)
      throws SQLException {
    for (int index = 0; index < parameters.length; index++) {
      statement.setObject(index + 1, parameters[index]);
    }
  }
}
