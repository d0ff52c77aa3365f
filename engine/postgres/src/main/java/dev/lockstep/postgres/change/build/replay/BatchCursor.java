package dev.lockstep.postgres.change.build.replay;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.VerbatimSql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Hands out the rows of a one-column query until its transaction ends. Thread-safe. */
final class BatchCursor {
  private final Connection connection;

  private BatchCursor(Connection connection) {
    this.connection = connection;
  }

  static BatchCursor openCursor(Connection connection, String query) throws SQLException {
    Jdbc.execute(
        connection,
        "SET LOCAL cursor_tuple_fraction = 1; DECLARE batches SCROLL CURSOR FOR " + query);
    return new BatchCursor(connection);
  }

  /** Returns at most {@code maxCount} values, and none after the last one. */
  List<String> fetchValues(long maxCount) throws SQLException {
    return fetchRows("FORWARD " + maxCount);
  }

  private synchronized List<String> fetchRows(String direction) throws SQLException {
    return VerbatimSql.queryList(
        connection, "FETCH " + direction + " batches", row -> row.getString(1));
  }

  /** Returns the value at the zero-based {@code index}, or null after the last one. */
  @Nullable String fetchValue(int index) throws SQLException {
    List<String> values = fetchRows("ABSOLUTE " + (index + 1));
    return values.isEmpty() ? null : values.getFirst();
  }
}
