package dev.lockstep.testkit.chaos;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.history.Interval;
import dev.lockstep.testkit.history.Operation;
import dev.lockstep.testkit.history.Row;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Runs the statements of one operation and records what they return. Used once, by one thread. */
final class OperationRunner {
  /** The statements of an operation. */
  interface Body {
    void runStatements(OperationRunner runner) throws SQLException, InterruptedException;
  }

  private final Connection connection;
  private final List<Row> writes = new ArrayList<>();
  private final List<Row> reads = new ArrayList<>();
  private final Set<Long> markers = new HashSet<>();
  private long scannedPartitionCount;
  private boolean mayCommit = true;

  OperationRunner(Connection connection) {
    this.connection = connection;
  }

  Operation runOperation(int connectionId, Operation.Kind kind, Body body)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    Operation.Outcome outcome = Operation.Outcome.OK;
    String error = "";
    try {
      body.runStatements(this);
    } catch (SQLException failure) {
      error = failure.getSQLState() + " " + failure.getMessage();
      boolean indeterminate =
          error.startsWith("08") || error.startsWith(SqlState.STATEMENT_COMPLETION_UNKNOWN);
      outcome = mayCommit && indeterminate ? Operation.Outcome.UNKNOWN : Operation.Outcome.FAILED;
    }
    return new Operation(
        connectionId,
        kind,
        Interval.ofElapsed(startNanos),
        outcome,
        error,
        List.copyOf(writes),
        List.copyOf(reads),
        Set.copyOf(markers),
        scannedPartitionCount);
  }

  void beginTransaction(String isolationLevel) throws SQLException {
    mayCommit = false;
    Jdbc.execute(connection, "BEGIN ISOLATION LEVEL " + isolationLevel);
  }

  void commitTransaction() throws SQLException {
    mayCommit = true;
    Jdbc.execute(connection, "COMMIT");
  }

  void insertRows(List<Row> rows) throws SQLException {
    insertRows(rows, "");
  }

  private void insertRows(List<Row> rows, String conflictClause) throws SQLException {
    writeRows(
        "INSERT INTO chaos (value, id, day) VALUES "
            + String.join(", ", Collections.nCopies(rows.size(), "(?, ?, ?)"))
            + conflictClause,
        rows);
  }

  void upsertRows(List<Row> rows) throws SQLException {
    insertRows(rows, " ON CONFLICT (id, day) DO UPDATE SET value = excluded.value");
  }

  void updateRow(Row row) throws SQLException {
    writeRows("UPDATE chaos SET value = ? WHERE id = ? AND day = ?", List.of(row));
  }

  void deleteRow(long key) throws SQLException {
    writeRows(
        "DELETE FROM chaos WHERE value <> ? AND id = ? AND day = ?",
        List.of(new Row(key, Row.ABSENT)));
  }

  /** Every write targets rows that exist, so one that matches none is recorded as a read too. */
  private void writeRows(String sql, List<Row> rows) throws SQLException {
    writes.addAll(rows);
    Object[] parameters =
        rows.stream()
            .flatMap(row -> Stream.<Object>of(row.value(), row.key(), ChaosTable.getDay(row.key())))
            .toArray();
    if (queryValues(sql + " RETURNING marker, value", parameters).isEmpty()) {
      reads.add(new Row(rows.getFirst().key(), Row.ABSENT));
    }
  }

  void readRow(long key) throws SQLException {
    List<Long> values =
        queryValues(
            "SELECT marker, value FROM chaos WHERE id = ? AND day = ?",
            key,
            ChaosTable.getDay(key));
    (values.isEmpty() ? List.of(Row.ABSENT) : values)
        .forEach(value -> reads.add(new Row(key, value)));
  }

  /** Reads {@code keys} in one statement. */
  void readRows(List<Long> keys) throws SQLException {
    Map<Long, Long> values = new HashMap<>();
    markers.addAll(
        Jdbc.queryList(
            connection,
            "SELECT marker, id, value FROM chaos WHERE "
                + String.join(" OR ", Collections.nCopies(keys.size(), "(id = ? AND day = ?)")),
            row -> {
              values.put(row.getLong(2), row.getLong(3));
              return row.getLong(1);
            },
            keys.stream()
                .flatMap(key -> Stream.<Object>of(key, ChaosTable.getDay(key)))
                .toArray()));
    keys.forEach(key -> reads.add(new Row(key, values.getOrDefault(key, Row.ABSENT))));
  }

  void scanPartitions(boolean aggregated) throws SQLException {
    String sql =
        aggregated
            ? "SELECT marker, count(*) FROM chaos WHERE id < ? GROUP BY marker"
            : "SELECT marker, 1 FROM chaos WHERE id < ?";
    scannedPartitionCount =
        queryValues(sql, ChaosTable.DAY_LIMIT).stream().mapToLong(count -> count).sum();
  }

  /** Records a second marker if the schemas of the two tables belong to different changes. */
  void joinTables(long key) throws SQLException {
    markers.addAll(
        queryValues(
            """
            SELECT marker, marker + paired.group_marker - chaos.group_marker
            FROM chaos CROSS JOIN paired WHERE id = ? AND chaos.day = ?
            """,
            key,
            ChaosTable.getDay(key)));
  }

  /** Records the first column as schema markers, and returns the second. */
  private List<Long> queryValues(String sql, Object... parameters) throws SQLException {
    return Jdbc.queryList(
        connection,
        sql,
        row -> {
          markers.add(row.getLong(1));
          return row.getLong(2);
        },
        parameters);
  }
}
