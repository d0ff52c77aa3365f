package dev.lockstep.simulator.change;

import static dev.lockstep.simulator.kernel.InvariantViolation.checkInvariant;

import dev.lockstep.core.model.Table;
import dev.lockstep.simulator.kernel.Scheduler;
import java.util.OptionalLong;

/**
 * The simulated cost of one change with no rows to copy, from Submit to COMMITTED.
 *
 * @param elapsedMillis virtual time, which includes message delays and polling but no CPU time
 * @param recordCount metadata log records, without lease renewals
 */
public record ControlPlaneCost(long elapsedMillis, long messageCount, long recordCount) {
  /** Measures a change; the lease holder crashes {@code crashAfterMillis} into it, if present. */
  public static ControlPlaneCost measureChange(
      long seed, int shardCount, OptionalLong crashAfterMillis) {
    Scheduler scheduler = new Scheduler(seed, null);
    SimulatedCluster cluster = new SimulatedCluster(scheduler, FaultProfile.NONE, shardCount);
    cluster.recoverAllNodes();
    scheduler.runFor(2_000);
    long startMillis = scheduler.getNowMillis();
    long initialMessageCount = scheduler.getCounters().getOrDefault("message", 0L);
    long initialRecordCount = scheduler.getCounters().getOrDefault("metadata record", 0L);
    cluster.submitChange("measured");
    crashAfterMillis.ifPresent(delay -> scheduler.schedule(delay, cluster.getLeaseHolder()::crash));
    checkInvariant(
        scheduler.runUntil(
            () -> cluster.checker.getReportedVersion() > Table.INITIAL_VERSION, 60_000),
        "P9: the measured change did not commit",
        seed);
    return new ControlPlaneCost(
        scheduler.getNowMillis() - startMillis,
        scheduler.getCounters().getOrDefault("message", 0L) - initialMessageCount,
        scheduler.getCounters().getOrDefault("metadata record", 0L) - initialRecordCount);
  }
}
