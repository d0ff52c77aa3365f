package dev.lockstep.postgres.change;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.time.Duration;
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
    assertThat(monitor.getBaselineP99Micros()).isZero();
    IntStream.range(0, 990).forEach(_ -> monitor.recordWrite(Duration.ofMillis(3).toNanos()));
    assertThat(monitor.getBaselineP99Micros()).isBetween(3000L, 3375L);
  }

  @Test
  void allowanceFallsUnderHighLatencyWithoutStoppingAndRecovers() {
    WorkerAllowance allowance = new WorkerAllowance(8, 5000);
    long initialCopyNanos = allowance.getCopyNanos(1 << 20);
    IntStream.range(0, 100).forEach(_ -> allowance.recordLatency(10_000));
    assertThat(allowance.getWorkerCount()).isEqualTo(1);
    assertThat(allowance.getIdleNanos(1000)).isEqualTo(1000);
    assertThat(allowance.getCopyNanos(1 << 20))
        .isGreaterThan(initialCopyNanos)
        .isEqualTo(100_000_000);
    IntStream.range(0, 100).forEach(_ -> allowance.recordLatency(6000));
    assertThat(allowance.getWorkerCount()).isEqualTo(8);
    assertThat(allowance.getCopyNanos(1 << 20)).isZero();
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
      assertThat(task.get()).isEqualTo(environment.getMaxWorkerCount());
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
