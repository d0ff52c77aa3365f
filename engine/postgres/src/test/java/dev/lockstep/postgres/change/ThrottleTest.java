package dev.lockstep.postgres.change;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.LatencyBudget;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.throttle.WriteLatencyMonitor;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ThrottleTest {
  @RegisterExtension static final TemporaryPostgres POSTGRES = new TemporaryPostgres();

  @Test
  void percentileIgnoresTheSlowestHundredthAndRequiresSamples() {
    WriteLatencyMonitor monitor = new WriteLatencyMonitor();
    IntStream.range(0, 10).forEach(_ -> monitor.recordWrite(Duration.ofSeconds(1).toNanos()));
    assertThat(LatencyBudget.computeP99Micros(monitor.getBaselineRates())).isZero();
    IntStream.range(0, 990).forEach(_ -> monitor.recordWrite(Duration.ofMillis(3).toNanos()));
    assertThat(LatencyBudget.computeP99Micros(monitor.getBaselineRates())).isBetween(3000L, 3375L);
  }

  @Test
  void budgetFollowsTheWritesOfAllShards() {
    var busyShard = Map.of(10_000L, 9_700.0, 20_000L, 200.0);
    var quietShard = Map.of(2_000L, 50.0, 900_000L, 50.0);

    assertThat(LatencyBudget.deriveBudget(null, List.of(busyShard, quietShard)))
        .isEqualTo(new LatencyBudget(40_000, false, 5_000));
    assertThat(
            LatencyBudget.deriveBudget(
                new LatencyBudget(7, true, 0), List.of(busyShard, quietShard)))
        .isEqualTo(new LatencyBudget(7, true, 5_000));
  }

  @Test
  void pausedThrottleAdmitsNoTaskUntilItIsResumed() throws Exception {
    var environment = new LocalShardEnvironment(POSTGRES.getAgentLogin());
    try (var connections =
            new ChangeConnections(
                environment, TableLayout.ofManagedTable(0, "t", 2), new SessionSettings(Map.of()));
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Throttle throttle = new Throttle(environment, connections);
      throttle.setControls(new ChangeControls(true, 0, false));
      Future<Integer> task =
          executor.submit(() -> throttle.runTask(100, workerCount -> workerCount));
      TableFixture.waitUntil(() -> throttle.findWait().isPresent() || task.isDone());
      assertThat(task).isNotDone();
      throttle.setControls(ChangeControls.DEFAULT);
      assertThat(task.get()).isPositive();
      TableFixture.waitUntil(
          () ->
              throttle.runTask(100, workerCount -> workerCount) == environment.getMaxWorkerCount());
    }
  }

  @Test
  void isolatedBackendServesOnlyBulkWork() throws Exception {
    var environment = new LocalShardEnvironment(POSTGRES.getAgentLogin());
    ChangeConnections.Query<Integer> readPid =
        connection -> Jdbc.queryOne(connection, "SELECT pg_backend_pid()", row -> row.getInt(1));
    try (var connections =
        new ChangeConnections(
            environment, TableLayout.ofManagedTable(0, "t", 2), new SessionSettings(Map.of()))) {
      Throttle throttle = new Throttle(environment, connections);
      int ordinaryPid = connections.callWithConnection(readPid);
      int bulkPid = throttle.runTask(1, _ -> connections.callWithConnection(readPid));
      assertThat(environment.getIsolatedPids()).containsExactly(bulkPid);
      assertThat(connections.callWithConnection(readPid))
          .isEqualTo(ordinaryPid)
          .isNotEqualTo(bulkPid);
      assertThat(throttle.callIsolated(() -> connections.callWithConnection(readPid)))
          .isEqualTo(bulkPid);
    }
  }

  @Test
  void largeNewestPartitionIsNotCapturedBeforeSmallOlderOnes() throws Exception {
    try (TableFixture table = TableFixture.createStandardTable(POSTGRES, 30)) {
      table.executeOnBoth("INSERT INTO t SELECT 2, -i, i FROM generate_series(1, 30000) i");
      Connection writer = table.openTransaction("LOCK TABLE p0 IN ROW EXCLUSIVE MODE");
      ChangeExecution change = table.beginChange("ALTER TABLE t ADD x int");
      change.startBuild();
      TableFixture.waitUntil(
          () ->
              String.valueOf(change.getProgress().waitingFor())
                  .contains("open write transactions"));
      assertThat(change.getProgress().partitions().get("p2").phase())
          .isEqualTo(PartitionPhase.PENDING);
      writer.commit();
      table.commitAndCompare(change);
    }
  }

  @Test
  void rateLimitHoldsTheCopyUntilItIsRaised() throws Exception {
    try (TableFixture table = TableFixture.createStandardTable(POSTGRES, 30_000)) {
      ChangeExecution change = table.startThrottledChange("ALTER TABLE t ADD x int", 200);
      assertThat(TableFixture.countCopiedRows(change)).isLessThan(10_000);
      table.commitAndCompare(change);
    }
  }
}
