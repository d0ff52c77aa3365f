package dev.lockstep.postgres.change;

import dev.lockstep.common.PeriodicTask;
import dev.lockstep.postgres.ConnectionSource;
import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cancels the autovacuum workers for which a session of the agent or a TRUNCATE waits. PostgreSQL
 * does so itself except for a worker that prevents wraparound, which can hold its lock for hours.
 * Autovacuum starts a cancelled vacuum again, and skips the pages that it has frozen. Thread-safe.
 */
public final class AutovacuumCanceller implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** A cancelled worker often continues with the next partition that the waiter will request. */
  private static final Duration FOLLOW_UP_DELAY = Duration.ofMillis(10);

  /** Beyond vacuum_failsafe_age, the vacuum is more urgent than any schema change. */
  private static final String CANCEL_WORKERS =
      """
      WITH workers AS MATERIALIZED (
        SELECT pid FROM pg_stat_activity
        WHERE backend_type = 'autovacuum worker'
          AND pid = ANY (ARRAY(SELECT unnest(pg_blocking_pids(pid)) FROM pg_stat_activity
            WHERE wait_event_type = 'Lock' AND (starts_with(query, 'TRUNCATE ')
              OR usename = ? AND starts_with(application_name, 'lockstep'))))
          AND (SELECT age(datfrozenxid) < current_setting('vacuum_failsafe_age')::int
                 AND mxid_age(datminmxid) < current_setting('vacuum_multixact_failsafe_age')::int
               FROM pg_database WHERE datname = current_database()))
      SELECT pid, pg_cancel_backend(pid) FROM workers
      """;

  private static final Logger LOG = LoggerFactory.getLogger(AutovacuumCanceller.class);

  private final PeriodicTask task;

  /**
   * Starts the polling.
   *
   * @param superuser only a superuser may signal a worker in every supported PostgreSQL release
   * @param isActive whether the agent or a TRUNCATE may request table locks; no connection is open
   *     otherwise
   */
  public AutovacuumCanceller(
      ConnectionSource superuser, String agentRole, BooleanSupplier isActive) {
    task =
        new PeriodicTask(
            "autovacuum canceller",
            POLL_INTERVAL,
            () -> {
              if (isActive.getAsBoolean()) {
                try (Connection connection = superuser.openConnection()) {
                  cancelWorkers(connection, agentRole, isActive);
                }
              }
            });
    task.start();
  }

  private static void cancelWorkers(
      Connection connection, String agentRole, BooleanSupplier isActive)
      throws SQLException, InterruptedException {
    Jdbc.execute(connection, "SET search_path = " + ClientSearchPath.CATALOG_PATH);
    while (isActive.getAsBoolean()) {
      List<Integer> pids =
          Jdbc.queryList(connection, CANCEL_WORKERS, row -> row.getInt(1), agentRole);
      pids.forEach(pid -> LOG.warn("cancelled autovacuum worker {}, which blocked a lock", pid));
      Thread.sleep(pids.isEmpty() ? POLL_INTERVAL : FOLLOW_UP_DELAY);
    }
  }

  @Override
  public void close() {
    task.close();
  }
}
