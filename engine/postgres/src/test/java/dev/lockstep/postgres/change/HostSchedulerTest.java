package dev.lockstep.postgres.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.LatencyBudget;
import dev.lockstep.postgres.change.throttle.BulkGrant;
import dev.lockstep.postgres.change.throttle.HostScheduler;
import dev.lockstep.postgres.change.throttle.HostScheduler.Demand;
import dev.lockstep.postgres.change.throttle.LatencyController;
import dev.lockstep.postgres.change.throttle.WriteLatencyMonitor;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A host with 8 workers in a cluster of 4 shards, whose writes took 3 ms before the change. */
class HostSchedulerTest {
  private static final BulkGrant MINIMAL_GRANT = new BulkGrant(0.5);
  private static final Demand DEFAULT_DEMAND = createDemand(ChangeControls.DEFAULT);

  private final AtomicLong clockNanos = new AtomicLong();
  private final HostScheduler host = new HostScheduler(8, 4, clockNanos::get);
  private final WriteLatencyMonitor monitor = new WriteLatencyMonitor();

  @BeforeEach
  void recordBaseline() {
    host.addMonitor(0, monitor);
    recordWrites(monitor, 100, 3);
  }

  @Test
  void grantFallsUnderHighLatencyWithoutStoppingAndRecovers() {
    Demand demand = createDemand(new LatencyBudget(10_000, true, 10_000));
    host.requestGrant(demand, true);
    BulkGrant grant = runIntervals(demand, 100, () -> recordMixedWrites(980, 20));
    assertThat(grant.computeWorkerCount(8)).isEqualTo(1);
    assertThat(grant.computeStreamCount(8)).isEqualTo(1);
    assertThat(grant.computeIdleNanos(1000)).isEqualTo(1000);
    assertThat(grant.computeCopyNanos(1 << 20)).isEqualTo(100_000_000);
    grant = runIntervals(demand, 500, () -> recordMixedWrites(998, 2));
    assertThat(grant.computeWorkerCount(8)).isEqualTo(8);
    assertThat(grant.computeCopyNanos(1 << 20)).isZero();
  }

  @Test
  void hostWithOnlyStandbysStartsUnlimited() {
    host.removeMonitor(0, monitor);
    assertThat(host.requestGrant(DEFAULT_DEMAND, false)).isEqualTo(BulkGrant.UNLIMITED);
  }

  @Test
  void replayOccupiesWorkersWithoutStarvingAChange() {
    host.addReplayWorkers(2);
    assertThat(host.tryAcquireWorkers(2, 1, 8, 1, false)).isZero();
    assertThat(host.tryAcquireWorkers(2, 1, 8, 1, true)).isEqualTo(1);
    host.addReplayWorkers(-2);
    assertThat(host.tryAcquireWorkers(2, 1, 8, 1, false)).isEqualTo(1);
  }

  @Test
  void grantStaysAboveTheMinimumRate() {
    Demand demand = new Demand("change", ChangeControls.DEFAULT, 50 << 20, false);
    assertThat(runIntervals(demand, 200, 90).computeCopyNanos(1 << 20)).isEqualTo(20_000_000);
  }

  @Test
  void baselineIsMeasuredAgainWhenTheTrafficAloneIsSlow() {
    assertThat(runIntervals(new Demand("change", ChangeControls.DEFAULT, 0, true), 200, 30))
        .isEqualTo(BulkGrant.SUSPENDED);
    assertThat(runIntervals(DEFAULT_DEMAND, 500, 30)).isEqualTo(BulkGrant.UNLIMITED);
  }

  @Test
  void aBacklogDoesNotBecomeTheBaseline() {
    assertThat(runIntervals(DEFAULT_DEMAND, 700, 150).computeWorkerCount(8)).isEqualTo(1);
    assertThat(runIntervals(DEFAULT_DEMAND, 700, 110).computeWorkerCount(8)).isEqualTo(1);
  }

  @Test
  void onlyOverloadSlowsAChangeThatHasARateLimit() {
    Demand demand = createDemand(new ChangeControls(false, 1000, false));
    assertThat(runIntervals(demand, 60, 50)).isEqualTo(BulkGrant.UNLIMITED);
    assertFallFromMaximum(demand, () -> recordWrites(monitor, 100, 900));
  }

  @ParameterizedTest
  @CsvSource({
    "40000, false, 30, 3, 8",
    "40000, false, 3, 90, 1",
    "4000, true, 5, 3, 1",
    "4000, false, 12, 3, 8"
  })
  void grantFollowsTheBudgetOnAllPrimariesOfTheHost(
      long limitMicros,
      boolean explicit,
      int ownMillis,
      int neighborMillis,
      int expectedWorkerCount) {
    WriteLatencyMonitor neighbor = new WriteLatencyMonitor();
    host.addMonitor(1, neighbor);
    Demand demand = createDemand(new LatencyBudget(limitMicros, explicit, 1000));

    BulkGrant grant =
        runIntervals(
            demand,
            31,
            () -> {
              recordWrites(monitor, 100, ownMillis);
              recordWrites(neighbor, 100, neighborMillis);
            });

    assertThat(grant.computeWorkerCount(8)).isEqualTo(expectedWorkerCount);
    assertThat(host.requestGrant(new Demand("remote", demand.controls(), 0, false), false))
        .isEqualTo(grant);
  }

  @ParameterizedTest
  @CsvSource({"0, 8", "50000, 1"})
  void initialGrantDependsOnTheHostsShareOfTheWrites(int writeCount, int expectedWorkerCount) {
    recordWrites(monitor, writeCount, 3);
    BulkGrant grant =
        host.requestGrant(createDemand(new LatencyBudget(40_000, false, 5_000)), true);
    assertThat(grant.computeWorkerCount(8)).isEqualTo(expectedWorkerCount);
  }

  @Test
  void quietHostToleratesSlowWritesButNoStalls() {
    Demand demand = createDemand(new LatencyBudget(10_000, false, 15_000));
    assertThat(runIntervals(demand, 30, () -> recordWrites(monitor, 1, 50)))
        .isEqualTo(BulkGrant.UNLIMITED);
    assertFallFromMaximum(demand, () -> recordWrites(monitor, 1, 200));
  }

  @ParameterizedTest
  @CsvSource({"false, 8", "true, 1"})
  void onlyAnExplicitLimitSlowsAChangeForAFewSlowWrites(boolean explicit, int expectedWorkerCount) {
    IntStream.range(1, 4).forEach(shardId -> host.addMonitor(shardId, new WriteLatencyMonitor()));
    Demand demand = createDemand(new LatencyBudget(10_000, explicit, 12));
    BulkGrant grant = runIntervals(demand, 100, () -> recordMixedWrites(4, 1));
    assertThat(grant.computeWorkerCount(8)).isEqualTo(expectedWorkerCount);
  }

  @Test
  void shortStallHalvesTheLevelAtOnceButDoesNotMinimizeIt() {
    assertThat(runIntervals(DEFAULT_DEMAND, 30, 3)).isEqualTo(BulkGrant.UNLIMITED);
    assertThat(runIntervals(DEFAULT_DEMAND, 2, 300).computeWorkerCount(8)).isEqualTo(6);
    assertThat(runIntervals(DEFAULT_DEMAND, 8, 300).computeWorkerCount(8)).isEqualTo(4);
  }

  @Test
  void laterChangeDoesNotInheritTheGrant() {
    assertThat(runIntervals(DEFAULT_DEMAND, 55, 90)).isEqualTo(MINIMAL_GRANT);
    clockNanos.addAndGet(Duration.ofSeconds(10).toNanos());
    assertThat(
            host.requestGrant(new Demand("later", ChangeControls.DEFAULT, 0, false), true).level())
        .isGreaterThanOrEqualTo(1);
  }

  @Test
  void changesShareTheWorkersAndTheCopyRate() {
    assertThat(host.tryAcquireWorkers(8, 1, 8, 2, true)).isEqualTo(4);
    assertThat(host.tryAcquireWorkers(8, 1, 8, 1, true)).isEqualTo(4);
    assertThat(host.tryAcquireWorkers(8, 1, 8, 1, false)).isZero();
    assertThat(host.tryAcquireWorkers(8, 1, 8, 1, true)).isEqualTo(1);
    host.releaseWorkers(4);
    assertThat(host.tryAcquireWorkers(8, 1, 8, 1, false)).isEqualTo(3);
    assertThat(host.reserveCopyTime(700)).isZero();
    assertThat(host.reserveCopyTime(700)).isEqualTo(700);
  }

  @Test
  void taskReservesNoParallelWorkersThatTheServerLacks() {
    assertThat(host.tryAcquireWorkers(32, 1, 32, 1, true)).isEqualTo(5);
    assertThat(host.tryAcquireWorkers(32, 1, 32, 1, false)).isEqualTo(5);
    assertThat(host.tryAcquireWorkers(32, 1, 32, 1, false)).isEqualTo(1);
  }

  /** The level of 12 halves within two intervals, and then every 15 intervals. */
  private void assertFallFromMaximum(Demand demand, Runnable recordIntervalWrites) {
    assertThat(runIntervals(demand, 2, recordIntervalWrites).level()).isLessThanOrEqualTo(6);
    assertThat(runIntervals(demand, 14, recordIntervalWrites).level()).isCloseTo(3, within(0.01));
    assertThat(runIntervals(demand, 15, recordIntervalWrites).level()).isCloseTo(1.5, within(0.01));
    assertThat(runIntervals(demand, 24, recordIntervalWrites)).isEqualTo(MINIMAL_GRANT);
  }

  private static Demand createDemand(LatencyBudget budget) {
    return createDemand(ChangeControls.DEFAULT.withLatencyBudget(budget));
  }

  private static Demand createDemand(ChangeControls controls) {
    return new Demand("change", controls, 0, false);
  }

  private BulkGrant runIntervals(Demand demand, int intervalCount, int latencyMillis) {
    return runIntervals(demand, intervalCount, () -> recordWrites(monitor, 100, latencyMillis));
  }

  private BulkGrant runIntervals(Demand demand, int intervalCount, Runnable recordIntervalWrites) {
    BulkGrant grant = host.requestGrant(demand, true);
    for (int index = 0; index < intervalCount; index++) {
      recordIntervalWrites.run();
      clockNanos.addAndGet(LatencyController.SAMPLE_INTERVAL.toNanos());
      grant = host.requestGrant(demand, true);
    }
    return grant;
  }

  private void recordMixedWrites(int fastCount, int slowCount) {
    recordWrites(monitor, fastCount, 3);
    recordWrites(monitor, slowCount, 30);
  }

  private static void recordWrites(WriteLatencyMonitor target, int writeCount, int latencyMillis) {
    IntStream.range(0, writeCount)
        .forEach(_ -> target.recordWrite(Duration.ofMillis(latencyMillis).toNanos()));
  }
}
