package dev.lockstep.shard.replica;

import static java.util.Objects.requireNonNull;

import dev.lockstep.postgres.server.PostgresLogin;
import dev.lockstep.postgres.server.PostgresRole;
import dev.lockstep.postgres.server.PostgresServer;
import dev.lockstep.postgres.server.ProcessActivity;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Detects a server that refuses or ignores new connections until it is restarted, which its
 * established sessions do not reveal. Confined to the role's thread; connections are opened on
 * another.
 */
final class ConnectionProbe {
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(10);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration HANG_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_CONSECUTIVE_FAILURES = 3;
  private static final String SYSTEM_ERROR_CLASS = "58";
  private static final String INTERNAL_ERROR_CLASS = "XX";

  private final PostgresServer server;
  private @Nullable CompletableFuture<Optional<String>> attempt;
  private @Nullable HangDetector hangDetector;
  private long nextAttemptNanos = System.nanoTime() + PROBE_INTERVAL.toNanos();
  private int failureCount;

  ConnectionProbe(PostgresServer server) {
    this.server = server;
  }

  /** Advances the probe without blocking, and returns why the server needs a restart. */
  Optional<String> pollRestartReason() {
    if (attempt == null && System.nanoTime() - nextAttemptNanos >= 0) {
      attempt =
          CompletableFuture.supplyAsync(
              () -> findServerError(server, CONNECT_TIMEOUT), Thread::startVirtualThread);
      hangDetector = new HangDetector(this::samplePostmaster, HANG_TIMEOUT);
    }
    if (attempt == null) {
      return Optional.empty();
    } else if (!attempt.isDone()) {
      return requireNonNull(hangDetector).pollHung()
          ? Optional.of("its postmaster has not run for " + HANG_TIMEOUT.toSeconds() + " s")
          : Optional.empty();
    }
    Optional<String> error = attempt.join();
    attempt = null;
    failureCount = error.isPresent() ? failureCount + 1 : 0;
    nextAttemptNanos =
        System.nanoTime() + (error.isPresent() ? RETRY_INTERVAL : PROBE_INTERVAL).toNanos();
    return failureCount >= MAX_CONSECUTIVE_FAILURES ? error : Optional.empty();
  }

  /** A healthy postmaster is idle while a login waits, so each sample gives it a connection. */
  private ProcessActivity samplePostmaster() {
    PostgresLogin login = server.getLogin(PostgresRole.AGENT);
    Thread.startVirtualThread(
        () -> {
          try (Socket socket = new Socket()) {
            socket.connect(
                new InetSocketAddress(login.host(), login.port()), (int) RETRY_INTERVAL.toMillis());
          } catch (IOException _) {
            // Only the postmaster's activity is evaluated.
          }
        });
    return server.readPostmasterActivity();
  }

  /**
   * Opens one connection and returns its error, if a restart can resolve it. That excludes
   * timeouts, exhausted resources, recovery and failed authentication.
   */
  static Optional<String> findServerError(PostgresServer server, Duration timeout) {
    try (AdminSession session = new AdminSession(server, timeout)) {
      session.execute("SELECT 1");
      return Optional.empty();
    } catch (SQLException failure) {
      return requiresRestart(failure)
          ? Optional.of(
              "its PostgreSQL refuses new connections: %s (SQLSTATE %s)"
                  .formatted(failure.getMessage(), failure.getSQLState()))
          : Optional.empty();
    }
  }

  private static boolean requiresRestart(SQLException failure) {
    if (AdminSession.isStartingUp(failure)) {
      // A smart shutdown has the SQLSTATE of recovery, and waits forever for the agent's sessions.
      return String.valueOf(failure.getMessage()).contains("shutting down");
    }
    String sqlState = String.valueOf(failure.getSQLState());
    return sqlState.startsWith(SYSTEM_ERROR_CLASS) || sqlState.startsWith(INTERNAL_ERROR_CLASS);
  }
}
