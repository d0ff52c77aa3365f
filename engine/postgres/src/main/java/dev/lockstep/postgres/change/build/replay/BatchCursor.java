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
        "SET LOCAL cursor_tuple_fraction = 1; DECLARE batches NO SCROLL CURSOR FOR " + query);
    return new BatchCursor(connection);
  }

  /** Returns at most {@code maxCount} values, and none after the last one. */
  synchronized List<String> fetchValues(long maxCount) throws SQLException {
    return VerbatimSql.queryList(
        connection, "FETCH " + maxCount + " batches", row -> row.getString(1));
  }

  /** Returns the next value, or null after the last one. */
  @Nullable String fetchBatch() throws SQLException {
    List<String> values = fetchValues(1);
    return values.isEmpty() ? null : values.getFirst();
  }
}
