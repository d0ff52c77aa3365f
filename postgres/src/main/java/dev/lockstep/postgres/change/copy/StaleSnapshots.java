package dev.lockstep.postgres.change.copy;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drains the client snapshots in which the shadow lacks rows: those that predate the commit that
 * started the mirroring of a partition. Used once, in the swap's transaction.
 */
@SuppressWarnings("InlineFormatString") // The SQL template is too long to inline.
final class StaleSnapshots {
  private static final Logger LOG = LoggerFactory.getLogger(StaleSnapshots.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(2);

  /**
   * The newest checkpoint row has the id of the last transaction that started mirroring. Any long
   * write transaction keeps the xmin of new snapshots below that id, so a transaction that started
   * after the swap's is exempt, unless its xmin shows that it imported an older snapshot.
   */
  private static final String QUERY_SESSIONS =
      """
      SELECT pid, coalesce((SELECT rolsuper FROM pg_roles WHERE oid = usesysid), false)
        AND NOT current_setting('is_superuser')::boolean
      FROM pg_stat_activity
      WHERE datname = current_database() AND backend_type = 'client backend'
        AND NOT (usename = session_user AND application_name ~ '^lockstep_t[0-9]+_w[0-9]+$')
        AND age(backend_xmin) >= (SELECT min(age(id)) FROM (
          SELECT xmin FROM %s UNION ALL SELECT xmin FROM %s) checkpoints(id))
        AND (coalesce(xact_start <= now(), true) OR age(backend_xmin) > age(?::text::xid))
      """;

  private record Session(int pid, boolean requiresSuperuser) {}

  private final Connection connection;
  private final String query;
  private final String initialXmin;

  StaleSnapshots(Connection connection, TableLayout layout) throws SQLException {
    this.connection = connection;
    this.query =
        QUERY_SESSIONS.formatted(layout.qualifyWork("change"), layout.qualifyWork("partitions"));
    this.initialXmin =
        Jdbc.queryOne(
            connection,
            "SELECT pg_snapshot_xmin(pg_current_snapshot())::xid",
            row -> row.getString(1));
  }

  /**
   * Waits up to {@code grace} for the stale snapshots to end, and then terminates their sessions.
   *
   * @throws SQLException with state 55000 if a stale snapshot remains
   */
  void drainSnapshots(Duration grace) throws SQLException, InterruptedException {
    for (Session session : awaitSessions(grace)) {
      if (!session.requiresSuperuser()) {
        Jdbc.execute(connection, "SELECT pg_terminate_backend(" + session.pid() + ")");
        LOG.warn("terminated backend {}, whose snapshot predates the vote", session.pid());
      }
    }
    List<Session> remaining = awaitSessions(TERMINATION_TIMEOUT);
    if (!remaining.isEmpty()) {
      throw new SQLException(
          "the swap waits for snapshots that predate the vote (backend pids %s)"
              .formatted(remaining.stream().map(Session::pid).toList()),
          SqlState.NOT_IN_PREREQUISITE_STATE);
    }
  }

  /** Returns the sessions that still hold a stale snapshot after {@code timeout}. */
  private List<Session> awaitSessions(Duration timeout) throws SQLException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      Jdbc.execute(connection, "SELECT pg_stat_clear_snapshot()");
      List<Session> sessions =
          Jdbc.queryList(
              connection, query, row -> new Session(row.getInt(1), row.getBoolean(2)), initialXmin);
      if (sessions.isEmpty() || System.nanoTime() - deadlineNanos >= 0) {
        return sessions;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
