package dev.lockstep.postgres.change.check;

import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.DataCheckProgress;
import dev.lockstep.core.model.InvalidRow;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.SessionSettings;
import dev.lockstep.postgres.change.ShardEnvironment;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.Throttle;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;

/** The data checks of one shard. Each runs for as long as its client polls it. Thread-safe. */
public final class DataChecks {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(15);

  private record Check(FutureTask<List<InvalidRow>> task, AtomicLong rowCount, Semaphore polls) {}

  private final ShardEnvironment environment;
  private final Map<String, Check> checks = new ConcurrentHashMap<>();

  public DataChecks(ShardEnvironment environment) {
    this.environment = environment;
  }

  /**
   * Starts the check {@code checkId} unless it is known, and waits briefly for its end. After an
   * exception, the next call starts it again.
   */
  public DataCheckProgress pollCheck(
      String checkId, TableLayout layout, ChangePlan plan, ChangeControls controls)
      throws SQLException, InterruptedException {
    AtomicLong rowCount = new AtomicLong();
    Check check =
        checks.computeIfAbsent(
            checkId,
            _ ->
                startCheck(
                    checkId,
                    new Check(
                        new FutureTask<>(() -> scanTable(layout, plan, controls, rowCount)),
                        rowCount,
                        new Semaphore(0))));
    check.polls().release();
    try {
      List<InvalidRow> rows = check.task().get(POLL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      return new DataCheckProgress(true, check.rowCount().get(), rows);
    } catch (TimeoutException _) {
      return new DataCheckProgress(false, check.rowCount().get(), List.of());
    } catch (ExecutionException failure) {
      checks.remove(checkId, check);
      if (failure.getCause() instanceof SQLException cause) {
        throw cause;
      }
      throw new IllegalStateException("data check " + checkId + " failed", failure);
    }
  }

  private Check startCheck(String checkId, Check check) {
    Thread.ofVirtual().name("data-check").start(check.task());
    Thread.ofVirtual().name("data-check-expiry").start(() -> cancelWhenIdle(checkId, check));
    return check;
  }

  private void cancelWhenIdle(String checkId, Check check) {
    try {
      while (check.polls().tryAcquire(IDLE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {}
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    checks.remove(checkId, check);
    check.task().cancel(true);
  }

  private List<InvalidRow> scanTable(
      TableLayout layout, ChangePlan plan, ChangeControls controls, AtomicLong rowCount)
      throws SQLException, InterruptedException {
    try (ChangeConnections connections =
        new ChangeConnections(
            environment, layout.withScratchNamespace(), new SessionSettings(plan.settings()))) {
      Throttle throttle = new Throttle(environment, connections);
      throttle.setControls(controls);
      PartitionScanner scanner = new PartitionScanner(layout, plan, connections, throttle);
      List<InvalidRow> rows = new ArrayList<>();
      for (String name : listPartitions(connections, layout)) {
        int remainingCount = InvalidRow.MAX_LISTED_COUNT - rows.size();
        if (remainingCount == 0) {
          break;
        }
        try {
          rows.addAll(scanner.scanPartition(name, remainingCount, rowCount::addAndGet));
        } catch (SQLException failure) {
          // A partition can be dropped during a long check.
          if (listPartitions(connections, layout).contains(name)) {
            throw failure;
          }
        }
      }
      return rows;
    }
  }

  private static List<String> listPartitions(ChangeConnections connections, TableLayout layout)
      throws SQLException, InterruptedException {
    return connections.callWithConnection(
        connection ->
            Jdbc.queryList(
                connection,
                "SELECT relname FROM pg_inherits JOIN pg_class ON oid = inhrelid WHERE inhparent ="
                    + " ?::regclass ORDER BY 1",
                row -> row.getString(1),
                layout.getLiveTable()));
  }
}
