package dev.lockstep.simulator.change;

import dev.lockstep.core.metadata.Command;
import dev.lockstep.core.metadata.CoordinatorCommand;
import dev.lockstep.core.metadata.HandoffCommand;
import dev.lockstep.simulator.kernel.NodeFaults;
import dev.lockstep.simulator.kernel.Scheduler;
import dev.lockstep.simulator.kernel.SimulatedNode;
import java.util.List;

/**
 * Injects faults at random times and near durable transitions, at rates that each seed draws anew.
 */
final class FaultInjector {
  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final int maxIntervalMillis;
  private final double transitionFaultProbability;
  private final double intentFailureProbability;
  private boolean stopped;

  FaultInjector(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.scheduler = cluster.scheduler;
    this.maxIntervalMillis = 2_000 << scheduler.drawInt(4);
    this.transitionFaultProbability = scheduler.drawElement(List.of(0.0, 0.05, 0.2));
    this.intentFailureProbability =
        cluster.profile == FaultProfile.ALL && scheduler.drawBoolean(0.1) ? 0.85 : 0;
  }

  void start() {
    if (cluster.profile == FaultProfile.ALL) {
      cluster.network.setFaultProbability(scheduler.drawElement(List.of(0.0, 0.002, 0.01, 0.05)));
    }
    cluster.metadata.setWriteFault(this::injectAtTransition);
    scheduleFault();
  }

  void stop() {
    stopped = true;
    cluster.network.setFaultProbability(0);
    cluster.metadata.setWriteFault(_ -> false);
    cluster.recoverAllNodes();
  }

  private void scheduleFault() {
    scheduler.schedule(
        scheduler.drawInt(maxIntervalMillis),
        () -> {
          injectFault();
          scheduleFault();
        });
  }

  private boolean injectAtTransition(Command command) {
    if ((command instanceof CoordinatorCommand || command instanceof HandoffCommand)
        && scheduler.drawBoolean(transitionFaultProbability)) {
      scheduler.schedule(scheduler.drawInt(80), this::injectFault);
    }
    return command instanceof CoordinatorCommand.RecordIntents
        && scheduler.drawBoolean(intentFailureProbability);
  }

  private void injectFault() {
    if (stopped) {
      return;
    }
    if (cluster.profile == FaultProfile.ALL && scheduler.drawBoolean(0.2)) {
      scheduler.drawElement(cluster.shards).blockMetadataReads(scheduler.drawInt(8_000));
      return;
    }
    SimulatedNode target =
        switch (scheduler.drawInt(cluster.profile == FaultProfile.ALL ? 10 : 4)) {
          case 0, 1, 2 -> cluster.getLeaseHolder();
          case 3 -> scheduler.drawElement(cluster.coordinators);
          case 4 -> cluster.metadata;
          case 5 -> scheduler.drawElement(cluster.gateways);
          case 6 -> scheduler.drawElement(cluster.monitors);
          default -> scheduler.drawElement(cluster.shards);
        };
    NodeFaults.injectRandomFault(scheduler, target);
  }
}
