package dev.lockstep.simulator.failover;

import static dev.lockstep.simulator.kernel.InvariantViolation.checkInvariant;

import dev.lockstep.simulator.kernel.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Runs one scenario of slow, overloaded or unreachable hosts on a {@link FailoverSimulation}. A
 * slow or unreachable primary must be replaced once and in time, and no other primary at all.
 */
public final class SlowHostSimulation {
  private static final long OBSERVATION_MILLIS = 240_000;
  private static final long SUSPENSION_TIMEOUT_MILLIS = 2_000;
  private static final long HANDOVER_TIMEOUT_MILLIS = 10_000;

  private final Scheduler scheduler;
  private final FailoverSimulation simulation;
  private final List<SimulatedHost> hosts = new ArrayList<>();
  private final SimulatedReplica preferred;
  private final SimulatedHost preferredHost;

  private SlowHostSimulation(Scheduler scheduler) {
    this.scheduler = scheduler;
    simulation = FailoverSimulation.startShard(scheduler);
    for (String name : FailoverSimulation.NODE_NAMES) {
      hosts.add(new SimulatedHost(scheduler));
      simulation.getReplica(name).host = hosts.getLast();
    }
    preferred = simulation.getReplica(FailoverSimulation.NODE_NAMES.getFirst());
    preferredHost = hosts.getFirst();
    scheduler.runFor(5_000 + scheduler.drawInt(1_000));
  }

  /** Runs one seed and throws on the first violation. */
  public static void run(Scheduler scheduler) {
    SlowHostSimulation scenario = new SlowHostSimulation(scheduler);
    switch (scheduler.drawInt(12)) {
      case 0, 1 -> scenario.slowPrimary();
      case 2 -> scenario.slowDiskUnderBulkWork();
      case 3 -> scenario.overloadShard();
      case 4 -> scenario.stealProcessors();
      case 5 -> scenario.saturateMachine();
      case 6 -> scenario.overloadSmallDisks();
      case 7 -> scenario.saturateDisksWithBulkWork();
      case 8 -> scenario.stallDiskInBursts();
      case 9 -> scenario.delayWritesSlightly();
      case 10 -> scenario.delayWritesOnEveryHost();
      default -> scenario.partitionGateways();
    }
    scenario.restoreHosts();
  }

  private void slowPrimary() {
    scheduler.recordEvent("slow primary");
    if (scheduler.drawBoolean(0.5)) {
      preferredHost.cores = 0.2;
    } else {
      preferredHost.bytesPerSecond = 15 << 20;
    }
    long startMillis = scheduler.getNowMillis();
    awaitSuspension();
    awaitHandover(HANDOVER_TIMEOUT_MILLIS - (scheduler.getNowMillis() - startMillis));
    checkElectionCount(0, "a slow host received its primary again");
  }

  /** Each suspension ends the slow writes, and each resumption brings them back. */
  private void slowDiskUnderBulkWork() {
    scheduler.recordEvent("slow disk under bulk work");
    for (SimulatedHost host : hosts) {
      host.clientBytesPerSecond = 2 << 20;
      host.bulkBytesPerSecond = 100 << 20;
    }
    preferredHost.bytesPerSecond = 15 << 20;
    awaitSuspension();
    awaitHandover(60_000);
    checkElectionCount(0, "a slow host received its primary again");
  }

  /** Only the primary's disk shows the load, and each suspension ends its moderate delays. */
  private void saturateDisksWithBulkWork() {
    scheduler.recordEvent("disk saturated by bulk work");
    preferredHost.bytesPerSecond = 35 << 20;
    preferredHost.bulkBytesPerSecond = 30 << 20;
    preferredHost.slowWriteMillis = 200L + scheduler.drawInt(200);
    preferredHost.slowFlushMillis = 60 + scheduler.drawInt(200);
    awaitSuspension();
    checkElectionCount(0, "a host failed over although each suspension helped");
  }

  /** The write-back of bulk work stalls a disk for up to 3 s, beyond the start of a suspension. */
  private void stallDiskInBursts() {
    scheduler.recordEvent("disk stalled in bursts");
    long term = simulation.getPlacement().term();
    for (int index = 0; index < 3; index++) {
      preferredHost.bytesPerSecond = 5 << 20;
      scheduler.runFor(1_000 + scheduler.drawInt(2_000));
      preferredHost.bytesPerSecond = SimulatedHost.DISK_BYTES_PER_SECOND;
      scheduler.runFor(6_000 + scheduler.drawInt(6_000));
    }
    checkInvariant(
        simulation.getPlacement().term() == term,
        "short stalls of a disk caused a failover",
        simulation.getPlacement());
  }

  /** A switchover delays writes by seconds, and would gain tens of milliseconds. */
  private void delayWritesSlightly() {
    scheduler.recordEvent("slightly delayed writes");
    preferredHost.bytesPerSecond = 15 << 20;
    preferredHost.slowWriteMillis = 50L + scheduler.drawInt(150);
    preferredHost.slowFlushMillis = 60;
    long term = simulation.getPlacement().term();
    checkInvariant(
        !runUntilSuspension(OBSERVATION_MILLIS), "a host suspended bulk work for a slight delay");
    checkInvariant(
        simulation.getPlacement().term() == term,
        "a host failed over for a slight delay",
        simulation.getPlacement());
  }

  private void delayWritesOnEveryHost() {
    scheduler.recordEvent("delayed writes on every host");
    hosts.forEach(host -> host.otherShardWriteMillis = 300L + scheduler.drawInt(500));
    preferredHost.bytesPerSecond = 15 << 20;
    awaitSuspension();
    checkElectionCount(0, "a shard moved to a host whose own writes are slow");
  }

  private void overloadShard() {
    scheduler.recordEvent("overloaded shard");
    boolean lacksCores = scheduler.drawBoolean(0.5);
    for (SimulatedHost host : hosts) {
      host.clientCores = lacksCores ? 20 : 2;
      host.clientBytesPerSecond = (lacksCores ? 1 : 2) * SimulatedHost.DISK_BYTES_PER_SECOND;
    }
    checkElectionCount(0, "an overloaded shard failed over");
  }

  /** The hosts lose up to half of their processors, and sometimes stall for up to 3 s. */
  private void stealProcessors() {
    scheduler.recordEvent("stolen processors");
    for (SimulatedHost host : hosts) {
      host.clientCores = 5;
      for (int startMillis = 0; startMillis < OBSERVATION_MILLIS; startMillis += 1_000) {
        boolean stalls = startMillis % 30_000 < 3_000 && scheduler.drawBoolean(0.7);
        double cores = stalls ? 0.2 : 4 + scheduler.drawInt(5);
        scheduler.schedule(startMillis, () -> host.cores = cores);
      }
    }
    checkElectionCount(0, "stolen processors caused a failover");
  }

  private void saturateMachine() {
    scheduler.recordEvent("saturated machine");
    hosts.forEach(host -> host.cores = (1 + scheduler.drawInt(15)) / 10.0);
    checkElectionCount(0, "a saturated machine caused a failover");
  }

  /** Each primary looks slow beside its standbys, so only the first handover is excusable. */
  private void overloadSmallDisks() {
    scheduler.recordEvent("overloaded small disks");
    hosts.forEach(host -> host.bytesPerSecond = 15 << 20);
    checkElectionCount(1, "the hosts alternate");
  }

  private void partitionGateways() {
    int gatewayCount = 1 + scheduler.drawInt(4);
    int cutOffCount = 1 + scheduler.drawInt(gatewayCount);
    boolean reachesStandbys = scheduler.drawBoolean(0.7);
    for (int index = 0; index < gatewayCount; index++) {
      List<String> names = FailoverSimulation.NODE_NAMES;
      simulation.unreachableNodesByGateway.add(
          index >= cutOffCount ? Set.of() : Set.copyOf(names.subList(0, reachesStandbys ? 1 : 3)));
    }
    if (cutOffCount == gatewayCount && reachesStandbys) {
      scheduler.recordEvent("unreachable primary");
      awaitHandover(HANDOVER_TIMEOUT_MILLIS);
    } else {
      scheduler.recordEvent("cut-off gateway");
    }
    checkElectionCount(0, "the gateways' partition caused a needless failover");
  }

  private void awaitSuspension() {
    checkInvariant(
        runUntilSuspension(SUSPENSION_TIMEOUT_MILLIS), "a slow host did not suspend bulk work");
  }

  private boolean runUntilSuspension(long timeoutMillis) {
    return scheduler.runUntil(
        () -> preferredHost.state.suspendsBulkWork(preferred.getMonotonicMillis()), timeoutMillis);
  }

  private void awaitHandover(long timeoutMillis) {
    checkInvariant(
        scheduler.runUntil(this::hasOtherPrimary, timeoutMillis),
        "the primary was not replaced",
        simulation.getPlacement());
  }

  private boolean hasOtherPrimary() {
    String primary = simulation.getPlacement().primary();
    return primary != null && !primary.equals(preferred.getName());
  }

  private void checkElectionCount(int maxCount, String violation) {
    long term = simulation.getPlacement().term();
    scheduler.runFor(OBSERVATION_MILLIS);
    checkInvariant(
        simulation.getPlacement().term() <= term + maxCount, violation, simulation.getPlacement());
  }

  private void restoreHosts() {
    simulation.unreachableNodesByGateway.replaceAll(_ -> Set.of());
    for (SimulatedHost host : hosts) {
      host.cores = SimulatedHost.PROCESSOR_COUNT;
      host.bytesPerSecond = SimulatedHost.DISK_BYTES_PER_SECOND;
    }
    simulation.awaitRecovery();
  }
}
