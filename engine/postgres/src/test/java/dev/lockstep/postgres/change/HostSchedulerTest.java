package dev.lockstep.postgres.change;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.LatencyBudget;
import dev.lockstep.postgres.change.throttle.BulkGrant;
import dev.lockstep.postgres.change.throttle.HostScheduler;
import dev.lockstep.postgres.change.throttle.HostScheduler.Demand;
import dev.lockstep.postgres.change.throttle.LatencyController;
import dev.lockstep.postgres.change.throttle.MachineQueue;
import dev.lockstep.postgres.change.throttle.SharedCounters;
import dev.lockstep.postgres.change.throttle.WriteLatencyMonitor;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A host with 8 workers in a cluster of 4 shards, whose writes took 3 ms before the change. */
class HostSchedulerTest {
  private static final BulkGrant MINIMAL_GRANT = new BulkGrant(0.5);
  private static final Demand DEFAULT_DEMAND = createDemand(ChangeControls.DEFAULT);

  private final AtomicLong clockNanos = new AtomicLong();
  private final HostScheduler host =
      new HostScheduler(8, 4, MachineQueue.createUnshared(), clockNanos::get);
  private final WriteLatencyMonitor monitor = new WriteLatencyMonitor();

  @BeforeEach
  void recordBaseline() {
    host.addMonitor(0, monitor);
    recordWrites(monitor, 100, 3);
  }

  @Test
  void levelSettlesWhereTheWorkStopsDelayingWritesAndRecovers() {
    Demand demand = createDemand(new LatencyBudget(10_000, true, 10_000));
    double levelSum = 0;
    int slowCount = 0;
    BulkGrant grant = host.requestGrant(demand, true);
    for (int index = 0; index < 3000; index++) {
      int intervalSlowCount = grant.level() > 4 ? 20 : 0;
      slowCount += intervalSlowCount;
      levelSum += Math.min(12, grant.level());
      grant = runIntervals(demand, 1, () -> recordMixedWrites(1000, intervalSlowCount));
    }
    assertThat(slowCount).isLessThan(3000 * 1000 / 100);
    assertThat(levelSum / 3000).isBetween(2.5, 4.5);
    assertThat(runIntervals(demand, 100, 3)).isEqualTo(BulkGrant.UNLIMITED);
  }

  @Test
  void slowWritesWithAnotherCauseCostOneTrial() {
    int limitedCount = 0;
    for (int index = 0; index < 1000; index++) {
      BulkGrant grant = runIntervals(DEFAULT_DEMAND, 1, () -> recordMixedWrites(90, 10));
      limitedCount += grant.equals(BulkGrant.UNLIMITED) ? 0 : 1;
    }
    assertThat(limitedCount).isEqualTo(20);
  }

  @Test
  void backgroundExpiresWithItsCause() {
    assertThat(runIntervals(DEFAULT_DEMAND, 100, () -> recordMixedWrites(90, 10)))
        .isEqualTo(BulkGrant.UNLIMITED);
    runIntervals(DEFAULT_DEMAND, 600, 3);
    assertThat(runIntervals(DEFAULT_DEMAND, 30, () -> recordMixedWrites(90, 10)))
        .isEqualTo(MINIMAL_GRANT);
  }

  @Test
  void trialWaitsForTheTasksOfTheEarlierLevel() {
    int workerCount = host.tryAcquireWorkers(8, 1, 8, 1, true);
    assertThat(runIntervals(DEFAULT_DEMAND, 100, 90)).isEqualTo(MINIMAL_GRANT);
    host.releaseWorkers(workerCount);
    assertThat(runIntervals(DEFAULT_DEMAND, 20, 90)).isEqualTo(BulkGrant.UNLIMITED);
  }

  @Test
  void backlogHoldsTheMinimumWithoutStoppingTheWork() {
    BulkGrant grant = runIntervals(DEFAULT_DEMAND, 700, 300);
    assertThat(grant.computeWorkerCount(8)).isEqualTo(1);
    assertThat(grant.computeStreamCount(8)).isEqualTo(1);
    assertThat(grant.computeIdleNanos(1000)).isEqualTo(1000);
    assertThat(grant.computeCopyNanos(1 << 20)).isEqualTo(100_000_000);
  }

  @Test
  void grantStaysAboveTheMinimumRate() {
    Demand demand = new Demand("change", ChangeControls.DEFAULT, 50 << 20, false, null);
    assertThat(runIntervals(demand, 200, 300).computeCopyNanos(1 << 20)).isEqualTo(20_000_000);
  }

  @Test
  void onlyOverloadSlowsAChangeThatHasARateLimit() {
    Demand demand = createDemand(new ChangeControls(false, 1000, false));
    assertThat(runIntervals(demand, 10, 200)).isEqualTo(BulkGrant.UNLIMITED);
    assertThat(runIntervals(demand, 3, 900)).isEqualTo(MINIMAL_GRANT);
  }

  @Test
  void quietHostIgnoresShortStallsButNotAPersistentOne() {
    Demand demand = createDemand(new LatencyBudget(50_000, false, 15_000));
    for (int index = 0; index < 10; index++) {
      assertThat(runIntervals(demand, 15, () -> recordWrites(monitor, 10, 400)))
          .isEqualTo(BulkGrant.UNLIMITED);
      assertThat(runIntervals(demand, 15, () -> recordWrites(monitor, 10, 3)))
          .isEqualTo(BulkGrant.UNLIMITED);
    }
    assertThat(runIntervals(demand, 30, () -> recordWrites(monitor, 1, 400)))
        .isEqualTo(MINIMAL_GRANT);
  }

  /** Of 120 shards, each may have 2.5 slow writes a second while all build. This host has 20. */
  @ParameterizedTest
  @CsvSource({"120, 1", "40, 1", "2, 8"})
  void lastShardsReceiveTheBudgetOfTheFinishedOnes(int buildingCount, int expectedWorkerCount) {
    HostScheduler member =
        new HostScheduler(8, 120, MachineQueue.createUnshared(), clockNanos::get);
    member.addMonitor(0, monitor);
    Demand demand = createDemand(new LatencyBudget(50_000, false, 500));
    BulkGrant grant = member.requestGrant(demand, true);
    for (int index = 0; index < 31; index++) {
      member.recordBuildingShards("change", buildingCount);
      recordMixedWrites(50, 2);
      clockNanos.addAndGet(LatencyController.SAMPLE_INTERVAL.toNanos());
      grant = member.requestGrant(demand, true);
    }
    assertThat(grant.computeWorkerCount(8)).isEqualTo(expectedWorkerCount);
  }

  @ParameterizedTest
  @CsvSource({"false, 8", "true, 1"})
  void onlyAnExplicitLimitSlowsAChangeForAFewSlowWrites(boolean explicit, int expectedWorkerCount) {
    IntStream.range(1, 4).forEach(shardId -> host.addMonitor(shardId, new WriteLatencyMonitor()));
    Demand demand = createDemand(new LatencyBudget(10_000, explicit, 12));
    BulkGrant grant = runIntervals(demand, 31, () -> recordMixedWrites(4, 1));
    assertThat(grant.computeWorkerCount(8)).isEqualTo(expectedWorkerCount);
  }

  @Test
  void burstOnABusyHostStartsATrialAtOnceAndHalvesTheLevel() {
    assertThat(runIntervals(DEFAULT_DEMAND, 30, 3)).isEqualTo(BulkGrant.UNLIMITED);
    assertThat(runIntervals(DEFAULT_DEMAND, 3, 300)).isEqualTo(MINIMAL_GRANT);
    assertThat(runIntervals(DEFAULT_DEMAND, 10, 3).level()).isEqualTo(6);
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
            15,
            () -> {
              recordWrites(monitor, 100, ownMillis);
              recordWrites(neighbor, 100, neighborMillis);
            });

    assertThat(grant.computeWorkerCount(8)).isEqualTo(expectedWorkerCount);
    assertThat(host.requestGrant(new Demand("remote", demand.controls(), 0, false, null), false))
        .isEqualTo(grant);
  }

  @ParameterizedTest
  @CsvSource({"0, 8", "500000, 4"})
  void initialGrantDependsOnTheHostsShareOfTheWrites(int writeCount, int expectedWorkerCount) {
    recordWrites(monitor, writeCount, 3);
    BulkGrant grant =
        host.requestGrant(createDemand(new LatencyBudget(40_000, false, 5_000)), true);
    assertThat(grant.computeWorkerCount(8)).isEqualTo(expectedWorkerCount);
  }

  @Test
  void laterChangeDoesNotInheritTheGrant() {
    assertThat(runIntervals(DEFAULT_DEMAND, 55, 300)).isEqualTo(MINIMAL_GRANT);
    clockNanos.addAndGet(Duration.ofSeconds(10).toNanos());
    assertThat(
            host.requestGrant(new Demand("later", ChangeControls.DEFAULT, 0, false, null), true)
                .level())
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
    assertThat(host.reserveCopyTime(700, false)).isZero();
    assertThat(host.reserveCopyTime(700, false)).isEqualTo(700);
  }

  @Test
  void urgentChunkWaitsOnlyForOtherUrgentChunks() {
    assertThat(host.reserveCopyTime(700, false)).isZero();
    assertThat(host.reserveCopyTime(100, true)).isZero();
    assertThat(host.reserveCopyTime(100, true)).isEqualTo(100);
    assertThat(host.reserveCopyTime(700, false)).isEqualTo(900);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void otherWorkYieldsWhileAGrowingPartitionIsBuilt(boolean urgentIsLocal, boolean otherIsLocal) {
    Demand urgent = new Demand("urgent", ChangeControls.DEFAULT, 40 << 20, true, null);
    assertThat(host.requestGrant(DEFAULT_DEMAND, otherIsLocal)).isEqualTo(BulkGrant.UNLIMITED);

    assertThat(host.requestGrant(urgent, urgentIsLocal)).isEqualTo(BulkGrant.UNLIMITED);
    assertThat(host.requestGrant(DEFAULT_DEMAND, otherIsLocal)).isEqualTo(BulkGrant.ONE_WORKER);

    clockNanos.addAndGet(Duration.ofSeconds(4).toNanos());
    assertThat(host.requestGrant(DEFAULT_DEMAND, otherIsLocal)).isEqualTo(BulkGrant.UNLIMITED);
  }

  @Test
  void slowlyGrowingPartitionHasNoPriority() {
    host.requestGrant(new Demand("growing", ChangeControls.DEFAULT, 1 << 20, true, null), true);
    assertThat(host.requestGrant(DEFAULT_DEMAND, true)).isEqualTo(BulkGrant.UNLIMITED);
  }

  @Test
  void nodesOfAMachineShareItsProcessorsInArrivalOrder(@TempDir Path directory) throws IOException {
    List<HostScheduler> nodes = createMachine(directory, 6);
    nodes.subList(0, 4).forEach(node -> assertThat(tryStartTask(node)).isTrue());
    assertThat(tryStartTask(nodes.get(4))).isFalse();
    assertThat(nodes.get(4).isWaitingForMachine()).isTrue();
    clockNanos.incrementAndGet();
    assertThat(nodes.get(5).tryStartCopy()).isFalse();
    assertThat(nodes.get(0).tryStartCopy()).isTrue();

    nodes.get(0).releaseWorkers(1);
    clockNanos.incrementAndGet();
    assertThat(tryStartTask(nodes.get(0))).isFalse();
    assertThat(nodes.get(5).tryStartCopy()).isFalse();
    assertThat(tryStartTask(nodes.get(4))).isTrue();
  }

  @Test
  void silentOrBlockedNodesDoNotStopTheOthers(@TempDir Path directory) throws IOException {
    List<HostScheduler> nodes = createMachine(directory, 6);
    nodes.subList(0, 4).forEach(HostSchedulerTest::tryStartTask);
    for (int second = 1; second <= 6; second++) {
      clockNanos.addAndGet(Duration.ofSeconds(1).toNanos());
      nodes.subList(0, 4).forEach(node -> node.requestGrant(DEFAULT_DEMAND, true));
      assertThat(tryStartTask(nodes.get(4))).isEqualTo(second == 6);
    }
    assertThat(tryStartTask(nodes.get(5))).isFalse();
    clockNanos.addAndGet(Duration.ofSeconds(3).toNanos());
    assertThat(tryStartTask(nodes.get(5))).isTrue();
  }

  /** Returns the nodes of a machine with four processors. */
  private List<HostScheduler> createMachine(Path directory, int nodeCount) throws IOException {
    List<HostScheduler> nodes = new ArrayList<>();
    for (int index = 0; index < nodeCount; index++) {
      var counters =
          SharedCounters.mapCounters(directory.resolve("queue"), MachineQueue.COUNTER_COUNT);
      var queue = new MachineQueue(counters, index, 4, clockNanos::get);
      nodes.add(new HostScheduler(4, nodeCount, queue, clockNanos::get));
    }
    return nodes;
  }

  private static boolean tryStartTask(HostScheduler node) {
    return node.tryAcquireWorkers(4, 1, 1, 1, true) > 0;
  }

  @Test
  void taskReservesNoParallelWorkersThatTheServerLacks() {
    assertThat(host.tryAcquireWorkers(32, 1, 32, 1, true)).isEqualTo(5);
    assertThat(host.tryAcquireWorkers(32, 1, 32, 1, false)).isEqualTo(5);
    assertThat(host.tryAcquireWorkers(32, 1, 32, 1, false)).isEqualTo(1);
  }

  private static Demand createDemand(LatencyBudget budget) {
    return createDemand(ChangeControls.DEFAULT.withLatencyBudget(budget));
  }

  private static Demand createDemand(ChangeControls controls) {
    return new Demand("change", controls, 0, false, null);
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
    recordWrites(monitor, slowCount, 60);
  }

  private static void recordWrites(WriteLatencyMonitor target, int writeCount, int latencyMillis) {
    IntStream.range(0, writeCount)
        .forEach(_ -> target.recordWrite(Duration.ofMillis(latencyMillis).toNanos()));
  }
}
