package dev.lockstep.postgres.change;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.LatencyBudget;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.change.WriteLatencyMonitor.Counts;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ThrottleTest {
  @RegisterExtension static final TemporaryPostgres POSTGRES = new TemporaryPostgres();

  @Test
  void percentileIgnoresTheSlowestHundredthAndRequiresSamples() {
    WriteLatencyMonitor monitor = new WriteLatencyMonitor();
    IntStream.range(0, 10).forEach(_ -> monitor.recordWrite(Duration.ofSeconds(1).toNanos()));
    assertThat(monitor.getBaselineP99Micros()).isZero();
    IntStream.range(0, 990).forEach(_ -> monitor.recordWrite(Duration.ofMillis(3).toNanos()));
    assertThat(monitor.getBaselineP99Micros()).isBetween(3000L, 3375L);
  }

  @Test
  void allowanceFallsUnderHighLatencyWithoutStoppingAndRecovers() {
    WorkerAllowance allowance = new WorkerAllowance(8, 0.5);
    IntStream.range(0, 200).forEach(_ -> allowance.recordInterval(new Counts(1000, 20), 0));
    assertThat(allowance.getWorkerCount()).isEqualTo(1);
    assertThat(allowance.getStreamCount()).isEqualTo(1);
    assertThat(allowance.getIdleNanos(1000)).isEqualTo(1000);
    assertThat(allowance.getCopyNanos(1 << 20)).isEqualTo(100_000_000);
    IntStream.range(0, 500).forEach(_ -> allowance.recordInterval(new Counts(1000, 2), 1000));
    assertThat(allowance.getWorkerCount()).isEqualTo(8);
    assertThat(allowance.getCopyNanos(1 << 20)).isZero();
  }

  @Test
  void allowanceStaysAboveTheMinimumRate() {
    WorkerAllowance allowance = new WorkerAllowance(8, 0.5);
    allowance.setMinimumRate(50 << 20);
    IntStream.range(0, 200).forEach(_ -> allowance.recordInterval(new Counts(1000, 1000), 0));
    assertThat(allowance.getCopyNanos(1 << 20)).isEqualTo(20_000_000);
  }

  @Test
  void baselineIsMeasuredAgainWhenTheTrafficAloneIsSlow() {
    WriteLatencyMonitor monitor = new WriteLatencyMonitor();
    recordWrites(monitor, Duration.ofMillis(3));
    LatencyController controller = new LatencyController(monitor, 8);
    recordSamples(monitor, controller, 200, true);
    assertThat(controller.isMeasuringBaseline()).isTrue();
    recordSamples(monitor, controller, 500, false);
    assertThat(controller.isMeasuringBaseline()).isFalse();
    assertThat(controller.getAllowance().getWorkerCount()).isEqualTo(8);
  }

  @Test
  void aBacklogDoesNotBecomeTheBaseline() {
    WriteLatencyMonitor monitor = new WriteLatencyMonitor();
    recordWrites(monitor, Duration.ofMillis(3));
    LatencyController controller = new LatencyController(monitor, 8);

    for (int sample = 0; sample < 700; sample++) {
      recordWrites(monitor, Duration.ofMillis(150));
      controller.recordSample(
          LatencyController.SAMPLE_INTERVAL,
          Map.of(0, monitor.getTotalCounts()),
          ChangeControls.DEFAULT,
          false);
    }

    assertThat(controller.getAllowance().getWorkerCount()).isEqualTo(1);
  }

  @Test
  void onlyOverloadSlowsAChangeThatHasARateLimit() {
    WriteLatencyMonitor monitor = new WriteLatencyMonitor();
    recordWrites(monitor, Duration.ofMillis(3));
    LatencyController controller = new LatencyController(monitor, 8);
    for (int millis : List.of(50, 900)) {
      for (int sample = 0; sample < 30; sample++) {
        recordWrites(monitor, Duration.ofMillis(millis));
        controller.recordSample(
            LatencyController.SAMPLE_INTERVAL,
            Map.of(0, monitor.getTotalCounts()),
            new ChangeControls(false, 1000, false),
            false);
      }
      assertThat(controller.getAllowance().getWorkerCount()).isEqualTo(millis == 50 ? 8 : 1);
    }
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

  @ParameterizedTest
  @CsvSource({"40000, false, 30, 3, 8", "40000, false, 3, 90, 1", "4000, true, 5, 3, 1"})
  void bulkWorkFollowsTheBudgetOnAllHostsOfTheShard(
      long limitMicros,
      boolean explicit,
      int ownMillis,
      int neighborMillis,
      int expectedWorkerCount) {
    WriteLatencyMonitor own = new WriteLatencyMonitor();
    WriteLatencyMonitor neighbor = new WriteLatencyMonitor();
    recordWrites(own, Duration.ofMillis(3));
    LatencyController controller = new LatencyController(own, 8);
    ChangeControls controls =
        ChangeControls.DEFAULT.withLatencyBudget(new LatencyBudget(limitMicros, explicit, 1000));

    for (int sample = 0; sample < 30; sample++) {
      recordWrites(own, Duration.ofMillis(ownMillis));
      recordWrites(neighbor, Duration.ofMillis(neighborMillis));
      controller.recordSample(
          LatencyController.SAMPLE_INTERVAL,
          Map.of(0, own.getTotalCounts(), 1, neighbor.getTotalCounts()),
          controls,
          false);
    }

    assertThat(controller.getAllowance().getWorkerCount()).isEqualTo(expectedWorkerCount);
  }

  private static void recordWrites(WriteLatencyMonitor monitor, Duration latency) {
    IntStream.range(0, 100).forEach(_ -> monitor.recordWrite(latency.toNanos()));
  }

  private static void recordSamples(
      WriteLatencyMonitor monitor,
      LatencyController controller,
      int sampleCount,
      boolean hasRunningTask) {
    for (int sample = 0; sample < sampleCount; sample++) {
      recordWrites(monitor, Duration.ofMillis(30));
      controller.recordSample(
          LatencyController.SAMPLE_INTERVAL,
          Map.of(0, monitor.getTotalCounts()),
          ChangeControls.DEFAULT,
          hasRunningTask);
    }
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
