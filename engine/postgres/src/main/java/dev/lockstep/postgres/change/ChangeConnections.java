package dev.lockstep.postgres.change;

import static dev.lockstep.core.Sql.quoteLiteral;

import dev.lockstep.postgres.AgentSessionSettings;
import dev.lockstep.postgres.ConnectionSource;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.throttle.BulkConnections;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.postgresql.PGConnection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connections of one change, configured with its session settings. Thread-safe.
 *
 * <p>Interrupting a virtual thread closes the connection that it uses, and the backend then cancels
 * its statement within 100 ms.
 */
public final class ChangeConnections implements AutoCloseable {
  /** Work on a connection that has a result. */
  @FunctionalInterface
  public interface Query<T> {
    T call(Connection connection) throws SQLException, InterruptedException;
  }

  /** Work on a connection that has no result. */
  @FunctionalInterface
  public interface Action {
    void run(Connection connection) throws SQLException, InterruptedException;
  }

  /** Work that acquires its own connections. */
  @FunctionalInterface
  public interface Task {
    void run() throws SQLException, InterruptedException;
  }

  /** What a commit waits for. */
  public enum Durability {
    /** Nothing. For work that is repeated if a crash loses it. */
    ASYNCHRONOUS("off"),
    /** The local WAL flush. For transactions that hold locks which block writers. */
    LOCAL("local"),
    /** Whatever client commits wait for. For bulk work, which must not outrun the standbys. */
    REPLICATED("DEFAULT");

    private final String synchronousCommit;

    Durability(String synchronousCommit) {
      this.synchronousCommit = synchronousCommit;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(ChangeConnections.class);

  /**
   * A lock request cancels a blocking autovacuum worker only after deadlock_timeout. An index build
   * logs whole pages in a burst, which compression flattens.
   */
  private static final String SESSION_SETUP =
      """
      SELECT set_config(name, value, false) FROM (VALUES
        ('client_connection_check_interval', '100ms'),
        ('synchronous_commit', 'off'), ('client_min_messages', 'warning'),
        ('check_function_bodies', 'off'), ('row_security', 'off'), ('jit', 'off'),
        ('work_mem', '32MB'), ('deadlock_timeout', '20ms'),
        ('wal_compression', (SELECT CASE WHEN 'zstd' = ANY (enumvals) THEN 'zstd' ELSE setting END
                             FROM pg_settings WHERE name = 'wal_compression'))) setting(name, value)
      WHERE name NOT IN ('deadlock_timeout', 'wal_compression')
        OR has_parameter_privilege(name, 'SET');
      """;

  private final ConnectionSource source;
  private final TableLayout layout;
  private final String setupScript;
  private final Deque<Connection> idleConnections = new ConcurrentLinkedDeque<>();
  private final BulkConnections bulkConnections = new BulkConnections();
  private volatile boolean closed;
  private volatile boolean limitsLockWaits;

  public ChangeConnections(ConnectionSource source, TableLayout layout, SessionSettings settings) {
    this.source = source;
    this.layout = layout;
    this.setupScript =
        AgentSessionSettings.RESET_SCRIPT
            + SESSION_SETUP
            + "SET application_name = "
            + quoteLiteral(layout.workNamespace())
            + ";"
            + ClientSearchPath.confineSettings(settings, layout).buildApplyStatement();
  }

  TableLayout getLayout() {
    return layout;
  }

  BulkConnections getBulkConnections() {
    return bulkConnections;
  }

  /** Runs {@code query} on a connection in autocommit mode. */
  public <T> T callWithConnection(Query<T> query) throws SQLException, InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    Connection connection = acquireConnection();
    boolean isLimited = limitsLockWaits;
    try {
      if (isLimited) {
        Jdbc.execute(connection, "SET lock_timeout = " + WriterLocks.SHORT_TIMEOUT.toMillis());
      }
      return query.call(connection);
    } finally {
      releaseConnection(connection, isLimited);
    }
  }

  /**
   * Runs {@code task} for a caller whose transaction holds a lock. Each connection that any thread
   * acquires meanwhile has a short lock timeout. One thread at a time may call it.
   */
  public void runWithShortLockTimeout(Task task) throws SQLException, InterruptedException {
    limitsLockWaits = true;
    try {
      task.run();
    } finally {
      limitsLockWaits = false;
    }
  }

  /** Runs {@code query} in a READ COMMITTED transaction that has no snapshot yet. */
  public <T> T callInTransaction(Durability durability, Query<T> query)
      throws SQLException, InterruptedException {
    return callTransaction(
        "SET LOCAL synchronous_commit TO " + durability.synchronousCommit, query);
  }

  /** Runs {@code action} in a READ COMMITTED transaction. */
  public void runInTransaction(Durability durability, Action action)
      throws SQLException, InterruptedException {
    callInTransaction(
        durability,
        connection -> {
          action.run(connection);
          return true;
        });
  }

  /** Runs {@code query} in a REPEATABLE READ transaction. */
  public <T> T callInSnapshot(Durability durability, Query<T> query)
      throws SQLException, InterruptedException {
    return callTransaction(
        "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SET LOCAL synchronous_commit TO "
            + durability.synchronousCommit,
        query);
  }

  /** Closes the idle connections, except for the {@code retainedCount} most recently used. */
  public void closeIdleConnections(int retainedCount) {
    while (idleConnections.size() > retainedCount) {
      closeIdleConnection();
    }
  }

  /** Closes the least recently used idle connection. Returns false if there is none. */
  public boolean closeIdleConnection() {
    Connection connection = idleConnections.pollLast();
    if (connection != null) {
      closeConnection(connection);
    }
    return connection != null;
  }

  @Override
  public void close() {
    closed = true;
    closeIdleConnections(0);
  }

  private <T> T callTransaction(String setup, Query<T> query)
      throws SQLException, InterruptedException {
    return callWithConnection(
        connection -> {
          connection.setAutoCommit(false);
          Jdbc.execute(connection, setup);
          T result = query.call(connection);
          connection.commit();
          return result;
        });
  }

  private Connection acquireConnection() throws SQLException {
    Connection idle = bulkConnections.pollConnection(idleConnections);
    if (idle != null) {
      return idle;
    }
    Connection connection = source.openConnection();
    try {
      Jdbc.execute(connection, setupScript);
      if (source instanceof ShardEnvironment environment) {
        environment.recordBackend(
            connection.unwrap(PGConnection.class).getBackendPID(), layout.workNamespace());
      }
      bulkConnections.addConnection(connection);
      return connection;
    } catch (SQLException failure) {
      closeConnection(connection);
      throw failure;
    }
  }

  private void releaseConnection(Connection connection, boolean resetsLockTimeout) {
    try {
      if (!connection.getAutoCommit()) {
        connection.rollback();
        connection.setAutoCommit(true);
      }
      if (resetsLockTimeout) {
        Jdbc.execute(connection, "SET lock_timeout = 0");
      }
      idleConnections.addFirst(connection);
    } catch (SQLException brokenConnection) {
      closeConnection(connection);
      // After a server restart the idle connections are broken too.
      closeIdleConnections(0);
    }
    if (closed) {
      closeIdleConnections(0);
    }
  }

  private static void closeConnection(Connection connection) {
    try {
      connection.close();
    } catch (SQLException failure) {
      LOG.debug("closing a connection failed", failure);
    }
  }
}
