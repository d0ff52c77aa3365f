package dev.lockstep.postgres.table;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.WriterLocks;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * Excludes every client of an adopted table while a partition is attached, as CREATE TABLE ...
 * PARTITION OF does. A backend that uses the table during a plain ATTACH PARTITION can keep the old
 * partition list, and the agent cannot repair the backend of a direct client. Stateless.
 */
public final class AttachLock {
  private static final int TIMEOUT_MILLIS = 500;

  private static final String QUERY_LONG_TRANSACTIONS =
      """
      SELECT DISTINCT coalesce(pid, 0) FROM pg_locks LEFT JOIN pg_stat_activity USING (pid)
      WHERE relation = ?::regclass AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
        AND (pid IS NULL OR pid <> pg_backend_pid() AND xact_start < clock_timestamp() - ? * interval '1 ms')
      ORDER BY 1 LIMIT 5
      """;

  private AttachLock() {}

  /**
   * Locks the parent {@code table} in the caller's transaction. It does not queue behind a long
   * transaction, because every client would queue behind it.
   *
   * @throws SQLException with state 55P03 while the table is in use
   */
  public static void lockParent(Connection connection, String table) throws SQLException {
    Jdbc.execute(
        connection,
        WriterLocks.SET_LONG_LOCK_TIMEOUT
            + "; LOCK TABLE ONLY "
            + table
            + " IN SHARE UPDATE EXCLUSIVE MODE");
    List<Integer> pids =
        Jdbc.queryList(
            connection, QUERY_LONG_TRANSACTIONS, row -> row.getInt(1), table, TIMEOUT_MILLIS);
    if (!pids.isEmpty()) {
      throw new SQLException(
          "a new partition waits for long transactions on %s (backend pids %s)"
              .formatted(table, pids),
          SqlState.LOCK_NOT_AVAILABLE);
    }
    Jdbc.execute(
        connection, "SET LOCAL lock_timeout = " + TIMEOUT_MILLIS + "; LOCK TABLE ONLY " + table);
  }
}
