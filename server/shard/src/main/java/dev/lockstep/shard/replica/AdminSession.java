package dev.lockstep.shard.replica;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.PostgresRole;
import dev.lockstep.postgres.server.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A superuser connection to the local server that reconnects after a failure. One thread uses it;
 * any thread may read its delay.
 */
public final class AdminSession implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AdminSession.class);
  private static final int MAX_QUERY_ATTEMPTS = 100;

  private final PostgresServer server;
  private final Duration timeout;
  private @Nullable Connection connection;
  private volatile @Nullable Long unansweredSinceNanos;

  /** Creates a session whose socket reads fail after {@code timeout}, or never if it is zero. */
  public AdminSession(PostgresServer server, Duration timeout) {
    this.server = server;
    this.timeout = timeout;
  }

  /** Repeats a query that recovery cancels, which a lagging standby does without any delay. */
  public <T> T queryOne(String sql, Jdbc.RowMapper<T> mapper, Object... parameters)
      throws SQLException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return callWithConnection(open -> Jdbc.queryOne(open, sql, mapper, parameters));
      } catch (SQLException failure) {
        if (!SqlState.SERIALIZATION_FAILURE.equals(failure.getSQLState())
            || attemptCount == MAX_QUERY_ATTEMPTS) {
          throw failure;
        }
      }
    }
  }

  public void execute(String sql) throws SQLException {
    callWithConnection(
        open -> {
          Jdbc.execute(open, sql);
          return true;
        });
  }

  /** Ends the current WAL segment of a primary, and writes a record to the next. */
  void switchWalSegment() throws SQLException {
    execute(
        "SET synchronous_commit = local; SELECT pg_switch_wal(), pg_logical_emit_message(true,"
            + " 'lockstep', '')");
  }

  void assignPasswords() throws SQLException {
    callWithConnection(
        open -> {
          server.assignPasswords(open);
          return true;
        });
  }

  <T> T callWithConnection(Jdbc.TransactionBody<T> body) throws SQLException {
    if (unansweredSinceNanos == null) {
      unansweredSinceNanos = System.nanoTime();
    }
    try {
      if (connection == null) {
        // Clients can create objects in schema public, so a superuser must not search it.
        connection =
            server.openAdminConnection(
                Map.of(
                    "socketTimeout",
                    Long.toString(timeout.toSeconds()),
                    "currentSchema",
                    "pg_catalog"));
      }
      T result = body.call(connection);
      unansweredSinceNanos = null;
      return result;
    } catch (SQLException failure) {
      if (isStartingUp(failure)) {
        unansweredSinceNanos = null;
      }
      close();
      throw failure;
    }
  }

  /** Returns how long calls have been outstanding or failing. */
  long getDelayMillis() {
    Long sinceNanos = unansweredSinceNanos;
    return sinceNanos == null ? 0 : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sinceNanos);
  }

  /** Returns whether the server refused a connection because recovery has not gone far enough. */
  static boolean isStartingUp(SQLException failure) {
    return SqlState.CANNOT_CONNECT_NOW.equals(failure.getSQLState());
  }

  @Override
  public void close() {
    try {
      if (connection != null) {
        connection.close();
      }
    } catch (SQLException failure) {
      LOG.debug("cannot close the connection of {}", server.getLogin(PostgresRole.ADMIN), failure);
    }
    connection = null;
  }
}
