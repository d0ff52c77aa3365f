package dev.lockstep.bench.load;

import dev.lockstep.postgres.ConnectionSource;
import dev.lockstep.postgres.change.SqlFailures;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The connection through which the hosts of a benchmark coordinate. It shares the cluster with the
 * measured traffic, so it repeats a request after an overload, a failover or a disconnection. Its
 * failures are not part of the measurement. Not thread-safe.
 */
final class ControlConnection implements AutoCloseable {
  /** An idempotent request, because a failed attempt can have taken effect. */
  @FunctionalInterface
  interface Request<T> {
    T execute(Connection connection) throws SQLException;
  }

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);
  private static final int NETWORK_TIMEOUT_MILLIS = 90_000;

  private final ConnectionSource source;
  private final Duration retryTimeout;
  private @Nullable Connection connection;

  ControlConnection(ConnectionSource source, Duration retryTimeout) {
    this.source = source;
    this.retryTimeout = retryTimeout;
  }

  /** Throws the first permanent failure, or a transient one after {@code retryTimeout}. */
  <T> T executeWithRetry(Request<T> request) throws SQLException, InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return request.execute(getOpenConnection());
      } catch (SQLException failure) {
        if (!SqlFailures.isTransient(failure)
            || System.nanoTime() - startNanos > retryTimeout.toNanos()) {
          throw failure;
        }
      }
      Thread.sleep(RETRY_INTERVAL);
    }
  }

  private Connection getOpenConnection() throws SQLException {
    if (connection == null || connection.isClosed()) {
      connection = source.openConnection();
      connection.setNetworkTimeout(Runnable::run, NETWORK_TIMEOUT_MILLIS);
    }
    return connection;
  }

  @Override
  public void close() throws SQLException {
    if (connection != null) {
      connection.close();
    }
  }
}
