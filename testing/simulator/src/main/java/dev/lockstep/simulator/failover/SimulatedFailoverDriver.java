package dev.lockstep.simulator.failover;

import dev.lockstep.core.failover.FailoverPlanner;
import dev.lockstep.core.failover.GatewayProbe;
import dev.lockstep.core.failover.ReplicaProbe;
import dev.lockstep.core.metadata.PlacementCommand;
import dev.lockstep.core.model.Topology;
import dev.lockstep.simulator.kernel.SimulatedNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Runs the production {@link FailoverPlanner} over the simulated network. */
final class SimulatedFailoverDriver extends SimulatedNode {
  private final FailoverSimulation simulation;
  private FailoverPlanner planner = new FailoverPlanner(0);
  private boolean metadataCallPending;

  SimulatedFailoverDriver(FailoverSimulation simulation, String name) {
    super(simulation.scheduler, name);
    this.simulation = simulation;
  }

  @Override
  protected void initializeProcess() {
    planner = new FailoverPlanner(0);
    planner.setRebalanceAllowed(true);
    metadataCallPending = false;
    schedulePeriodicTimer(100, this::runPlanner);
  }

  private void runPlanner() {
    planner.planProbes(getMonotonicMillis()).forEach(this::sendProbe);
    probeGateways();
    if (metadataCallPending) {
      return;
    }
    List<PlacementCommand> commands =
        new ArrayList<>(planner.planElections(getMonotonicMillis(), 0));
    if (scheduler.drawBoolean(0.1)) {
      commands.add(
          new PlacementCommand.RecordPositions(
              planner.collectAdvancedPositions(getMonotonicMillis())));
    }
    metadataCallPending = true;
    simulation.callMetadata(
        this,
        commands,
        result -> {
          metadataCallPending = false;
          result.ifPresent(placement -> planner.updateTopology(new Topology(List.of(placement))));
        });
  }

  /** A gateway reports the nodes of the probe, and those that it does not reach. */
  private void probeGateways() {
    List<Set<String>> gateways = simulation.unreachableNodesByGateway;
    for (int index = 0; index < gateways.size(); index++) {
      Map<String, Boolean> reachability = new HashMap<>();
      planner.buildGatewayProbe().nodeNames().forEach(name -> reachability.put(name, true));
      gateways.get(index).forEach(name -> reachability.put(name, false));
      planner.recordGatewayResponse(
          "gateway-" + index,
          gateways.size(),
          new GatewayProbe.Response(reachability),
          getMonotonicMillis());
    }
  }

  private void sendProbe(FailoverPlanner.ProbeTask task) {
    SimulatedReplica replica = simulation.getReplica(task.nodeName());
    simulation.network.<ReplicaProbe.Response>call(
        this,
        replica,
        3_000,
        reply -> reply.accept(replica.handleProbe(task.request())),
        result ->
            result.ifPresentOrElse(
                response -> planner.recordResponse(task.nodeName(), response, getMonotonicMillis()),
                () ->
                    planner.recordFailure(
                        task.nodeName(), !replica.isRunning(), getMonotonicMillis())));
  }
}
