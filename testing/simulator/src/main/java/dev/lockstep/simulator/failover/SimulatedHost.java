package dev.lockstep.simulator.failover;

import dev.lockstep.core.failover.HostLoad;
import dev.lockstep.core.failover.HostReport;
import dev.lockstep.core.failover.ReplicaProbe;
import dev.lockstep.core.failover.SlowHostState;
import dev.lockstep.core.failover.Slowness;
import dev.lockstep.simulator.kernel.Scheduler;
import java.util.Map;

/**
 * A queueing model of a host with eight processors, which runs the production {@link
 * SlowHostState}.
 */
final class SimulatedHost {
  static final int PROCESSOR_COUNT = 8;
  static final double DISK_BYTES_PER_SECOND = 400 << 20;

  final SlowHostState state = new SlowHostState();
  private final Scheduler scheduler;

  /** What the host delivers to its node. */
  double cores = PROCESSOR_COUNT;

  double bytesPerSecond = DISK_BYTES_PER_SECOND;

  /** What the clients require of a primary. A standby requires a twentieth of it. */
  double clientCores = 2;

  double clientBytesPerSecond = 20 << 20;

  /** What bulk work adds on any replica, unless the host suspends it. */
  double bulkBytesPerSecond;

  /** The latency of a write, and of a flush, while the host lacks the resource. */
  long slowWriteMillis = 800;

  double slowFlushMillis = 500;

  /** The latency of the writes of another shard, whose primary this host holds. */
  long otherShardWriteMillis = 5;

  SimulatedHost(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  HostReport handleProbe(ReplicaProbe probe, boolean isPrimary, long nowMillis) {
    state.recordProbe(probe, nowMillis);
    Slowness.Resource tested = state.findDueTest(nowMillis).orElse(null);
    if (tested == Slowness.Resource.PROCESSORS) {
      state.recordProcessorTest(addNoise(cores), PROCESSOR_COUNT, nowMillis);
    } else if (tested == Slowness.Resource.DISK) {
      state.recordDiskTest(addNoise(bytesPerSecond), nowMillis);
    }
    double share = isPrimary ? 1 : 0.05;
    double requiredCores = share * clientCores;
    double requiredBytes =
        share * clientBytesPerSecond + (state.suspendsBulkWork(nowMillis) ? 0 : bulkBytesPerSecond);
    boolean lacksCores = requiredCores > cores;
    boolean lacksDisk = requiredBytes > bytesPerSecond;
    double usedCores = addNoise(Math.min(cores, requiredCores));
    double flushMillis = addNoise(lacksDisk ? slowFlushMillis : 2);
    HostLoad load =
        new HostLoad(
            new HostLoad.Processors(
                PROCESSOR_COUNT,
                addNoise(lacksCores ? 6 : 0.02),
                usedCores / 4,
                usedCores,
                Math.max(0, cores - requiredCores)),
            new HostLoad.Disk(
                flushMillis, flushMillis, addNoise(Math.min(bytesPerSecond, requiredBytes))));
    return new HostReport(
        isPrimary
            ? Map.of(0, lacksCores || lacksDisk ? slowWriteMillis : 5L)
            : Map.of(1, otherShardWriteMillis),
        state.measuresLoad(nowMillis) ? load : null,
        state.findSlowness(nowMillis).orElse(null));
  }

  private double addNoise(double value) {
    return value * (80 + scheduler.drawInt(41)) / 100;
  }
}
