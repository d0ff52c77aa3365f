package dev.lockstep.audit;

import dev.lockstep.audit.History.Operation;
import dev.lockstep.audit.History.OperationKind;
import dev.lockstep.audit.History.Outcome;
import dev.lockstep.audit.History.Row;
import dev.lockstep.audit.History.RowKey;
import dev.lockstep.audit.History.ScanCount;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Executes one operation and collects what it returns. */
final class OperationRunner {
  private static final String APPEND_TOKEN =
      " SET tokens = t.tokens || ?, token_count = t.token_count + 1";

  private final Connection connection;
  private final long token;
  private final List<Row> rows = new ArrayList<>();
  private final List<ScanCount> scanCounts = new ArrayList<>();
  private final Set<String> columnLists = new HashSet<>();
  private boolean mayHaveCommitted = true;

  OperationRunner(Connection connection, long token) {
    this.connection = connection;
    this.token = token;
  }

  /** The {@code keys} of one UPDATE, DELETE or SELECT must share their table and name. */
  Operation runOperation(long connectionId, OperationKind kind, List<RowKey> keys) {
    long startMicros = History.getTimeMicros();
    String error = "";
    try {
      executeStatements(kind, keys);
    } catch (SQLException failure) {
      error = Sql.formatError(failure);
    } catch (IOException failure) {
      error = "08006 " + failure;
    }
    Outcome outcome = Outcome.FAILED;
    if (mayHaveCommitted && error.isEmpty()) {
      outcome = Outcome.ACKNOWLEDGED;
    } else if (mayHaveCommitted && (error.startsWith("40003") || error.startsWith("08"))) {
      outcome = Outcome.UNKNOWN;
    }
    return new Operation(
        token,
        connectionId,
        kind,
        keys,
        startMicros,
        History.getTimeMicros(),
        outcome,
        error,
        List.copyOf(rows),
        List.copyOf(scanCounts),
        Set.copyOf(columnLists));
  }

  private void executeStatements(OperationKind kind, List<RowKey> keys)
      throws SQLException, IOException {
    RowKey first = keys.getFirst();
    String table = first.table();
    String tokenText = " " + token;
    // A write without RETURNING can be merged with concurrent ones, which is another code path.
    String returning = token % 2 == 0 ? " RETURNING *" : "";
    String condition =
        " WHERE name = ? AND bucket "
            + (keys.size() == 1 ? "= ?" : "IN (" + repeatText("?", keys.size()) + ")");
    List<Object> conditionValues = new ArrayList<>(List.of(first.name()));
    keys.forEach(key -> conditionValues.add(key.bucket()));
    String insert = "INSERT INTO " + table + " AS t VALUES ";
    String rowValues = "(?, ?, ?, 1)";
    switch (kind) {
      case SELECT -> executeStatement(table, "SELECT * FROM " + table + condition, conditionValues);
      case DELETE ->
          executeStatement(table, "DELETE FROM " + table + condition + returning, conditionValues);
      case UPDATE -> {
        conditionValues.addFirst(tokenText);
        executeStatement(
            table,
            "UPDATE " + table + " t" + APPEND_TOKEN + condition + returning,
            conditionValues);
      }
      case UPSERT ->
          executeStatement(
              table,
              insert
                  + rowValues
                  + " ON CONFLICT (bucket, name) DO UPDATE"
                  + APPEND_TOKEN
                  + returning,
              List.of(first.bucket(), first.name(), tokenText, tokenText));
      case INSERT ->
          executeStatement(
              table,
              insert + repeatText(rowValues, keys.size()) + returning,
              keys.stream()
                  .flatMap(key -> Stream.<Object>of(key.bucket(), key.name(), tokenText))
                  .toList());
      case BATCH -> {
        try (PreparedStatement statement = connection.prepareStatement(insert + rowValues)) {
          for (RowKey key : keys) {
            Sql.bindParameters(statement, List.of(key.bucket(), key.name(), tokenText));
            statement.addBatch();
          }
          statement.executeBatch();
        }
      }
      case COPY ->
          Tables.copyRows(
              connection,
              table,
              keys.stream()
                  .map(key -> "%d\t%s\t%s\t1\n".formatted(key.bucket(), key.name(), tokenText))
                  .collect(Collectors.joining()));
      case TRANSACTION, ROLLBACK, REPEATABLE_READ -> executeTransaction(kind, keys);
      case AGGREGATE ->
          scanCounts.addAll(
              Sql.queryList(
                  connection,
                  "SELECT marker, count(*) FROM " + table + " WHERE name >= 'p' GROUP BY marker",
                  row -> new ScanCount(table, row.getInt(1), row.getLong(2))));
      case SCAN ->
          Sql.queryList(
                  connection,
                  "SELECT marker, name, id FROM " + table + " WHERE name >= 'p'",
                  row -> row.getInt(1))
              .stream()
              .collect(Collectors.groupingBy(marker -> marker, Collectors.counting()))
              .forEach(
                  (marker, rowCount) -> scanCounts.add(new ScanCount(table, marker, rowCount)));
    }
  }

  private void executeTransaction(OperationKind kind, List<RowKey> keys)
      throws SQLException, IOException {
    mayHaveCommitted = false;
    connection.setAutoCommit(false);
    if (kind == OperationKind.REPEATABLE_READ) {
      Sql.executeScript(connection, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
    }
    for (RowKey key : keys) {
      executeStatements(
          kind == OperationKind.REPEATABLE_READ ? OperationKind.SELECT : OperationKind.UPDATE,
          List.of(key));
    }
    if (kind == OperationKind.ROLLBACK) {
      connection.rollback();
    } else {
      mayHaveCommitted = true;
      connection.commit();
    }
  }

  private void executeStatement(String table, String sql, List<?> parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      Sql.bindParameters(statement, parameters);
      if (statement.execute()) {
        collectRows(table, statement.getResultSet());
      }
    }
  }

  private void collectRows(String table, ResultSet row) throws SQLException {
    StringJoiner columns = new StringJoiner(",");
    for (int index = 1; index <= row.getMetaData().getColumnCount(); index++) {
      columns.add(row.getMetaData().getColumnLabel(index));
    }
    columnLists.add(columns.toString().intern());
    while (row.next()) {
      String tokens = row.getString("tokens");
      rows.add(
          new Row(
              new RowKey(table, row.getInt("bucket"), row.getString("name")),
              row.getLong("id"),
              row.getInt("token_count"),
              tokens.isEmpty() ? 0 : Long.parseLong(tokens.substring(tokens.lastIndexOf(' ') + 1)),
              row.getInt("marker")));
    }
  }

  private static String repeatText(String text, int count) {
    return String.join(", ", Collections.nCopies(count, text));
  }
}
