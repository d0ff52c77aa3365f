package dev.lockstep.shard.control;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import dev.lockstep.client.MaintenanceMethods;
import dev.lockstep.client.MaintenanceMethods.MaintenanceRequest;
import dev.lockstep.client.MaintenanceMethods.MaintenanceStatus;
import dev.lockstep.client.ShardMethods;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.server.PostgresLogin;
import dev.lockstep.rpc.RequestDeclinedException;
import dev.lockstep.sql.MaintenanceStatement;
import dev.lockstep.sql.TokenRange;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongFunction;

/** Implements {@link MaintenanceMethods}, with one connection per statement. Thread-safe. */
final class MaintenanceRunner implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(500);
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);
  private static final int MAX_STATEMENT_COUNT = 4;

  private final PostgresLogin login;
  private final LongFunction<Optional<String>> namespaceFinder;

  /** Interrupting a virtual thread closes its socket, which ends the statement. */
  private final ExecutorService executor =
      Executors.newFixedThreadPool(
          MAX_STATEMENT_COUNT, Thread.ofVirtual().name("maintenance").factory());

  private final Cache<MaintenanceRequest, Future<MaintenanceStatus>> statements =
      Caffeine.newBuilder()
          .expireAfterAccess(IDLE_TIMEOUT)
          .scheduler(Scheduler.systemScheduler())
          .<MaintenanceRequest, Future<MaintenanceStatus>>removalListener(
              (_, statement, _) -> requireNonNull(statement).cancel(true))
          .build();

  /** {@code namespaceFinder} maps a table id to its live namespace. */
  MaintenanceRunner(PostgresLogin login, LongFunction<Optional<String>> namespaceFinder) {
    this.login = login;
    this.namespaceFinder = namespaceFinder;
  }

  MaintenanceStatus pollStatement(MaintenanceRequest request)
      throws InterruptedException, ExecutionException {
    String namespace =
        namespaceFinder
            .apply(request.tableId())
            .orElseThrow(
                () -> new RequestDeclinedException("the shard lacks table " + request.tableId()));
    String sql =
        MaintenanceStatement.parseStatement(TokenRange.tokenize(request.sql()))
            .filter(statement -> statement.targets().size() == 1)
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "sql is not VACUUM, ANALYZE or REINDEX of one relation"))
            .redirectTo(namespace);
    try {
      return statements
          .get(request, _ -> executor.submit(() -> executeStatement(sql)))
          .get(POLL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException stillRunning) {
      return new MaintenanceStatus(false, List.of(), null);
    }
  }

  private MaintenanceStatus executeStatement(String sql) {
    try (Connection connection =
            login.openConnection(Map.of("ApplicationName", "lockstep_maintenance"));
        Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(
          "SET client_connection_check_interval = '1s'; SET statement_timeout = 0; SET lock_timeout"
              + " = 0");
      statement.execute(sql);
      List<String> notices = new ArrayList<>();
      for (SQLWarning notice = statement.getWarnings();
          notice != null;
          notice = notice.getNextWarning()) {
        notices.add(String.valueOf(notice.getMessage()));
      }
      return new MaintenanceStatus(true, notices, null);
    } catch (SQLException failure) {
      return new MaintenanceStatus(
          true,
          List.of(),
          new ShardMethods.Refusal(
              SqlFailures.getState(failure), SqlFailures.describeFailure(failure)));
    }
  }

  /** Forgets the statement, and cancels it if it still runs. Returns whether it was known. */
  boolean releaseStatement(MaintenanceRequest request) {
    return statements.asMap().remove(request) != null;
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
