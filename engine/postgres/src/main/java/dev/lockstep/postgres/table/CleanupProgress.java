package dev.lockstep.postgres.table;

import dev.lockstep.core.Namespaces;
import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Distinguishes a long cleanup of one table from a blocked one. A cleanup progresses when it drops
 * a relation or validates a key, and while it runs a statement for the first time. Not thread-safe.
 */
final class CleanupProgress {
  private static final String QUERY_REMAINING_COUNT =
      """
      SELECT (SELECT count(*) FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE starts_with(nspname, ?))
        + (SELECT count(*) FROM pg_constraint WHERE contype = 'f' AND NOT convalidated)
      """;

  /**
   * The sessions of a change have the name of its work namespace, which ends with its version.
   * After an abort, only the commit that deletes the copy's files is long.
   */
  private static final String QUERY_RUNNING_STATEMENTS =
      """
      SELECT query, query_start FROM pg_stat_activity
      WHERE starts_with(application_name, ?) AND datname = current_database()
        AND state = 'active' AND wait_event_type IS DISTINCT FROM 'Lock'
        AND (query = 'COMMIT' OR substring(application_name FROM '_w([0-9]+)$')::numeric
          <= (SELECT schema_version FROM lockstep.managed_table WHERE table_id = ?))
      """;

  private final Connection connection;
  private final long tableId;
  private final Map<String, String> firstStartTimes = new HashMap<>();
  private long minRemainingCount = Long.MAX_VALUE;
  private long progressNanos;

  CleanupProgress(Connection connection, long tableId) {
    this.connection = connection;
    this.tableId = tableId;
  }

  /** Takes a sample, and returns the time since the last one that showed progress. */
  Duration measureStall() throws SQLException {
    String prefix = Namespaces.getLive(tableId) + "_";
    long remainingCount =
        Jdbc.queryOne(connection, QUERY_REMAINING_COUNT, row -> row.getLong(1), prefix);
    if (remainingCount < minRemainingCount) {
      minRemainingCount = remainingCount;
      firstStartTimes.clear();
      progressNanos = System.nanoTime();
    }
    for (Map.Entry<String, String> statement :
        Jdbc.queryList(
            connection,
            QUERY_RUNNING_STATEMENTS,
            row -> Map.entry(row.getString(1), row.getString(2)),
            prefix,
            tableId)) {
      String startTime = statement.getValue();
      if (firstStartTimes.computeIfAbsent(statement.getKey(), _ -> startTime).equals(startTime)) {
        progressNanos = System.nanoTime();
      }
    }
    return Duration.ofNanos(System.nanoTime() - progressNanos);
  }
}
