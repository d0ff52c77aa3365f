package dev.lockstep.simulator.policy;

import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.LeaseCommand;
import dev.lockstep.core.metadata.PolicyCommand;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.CoordinatorLease;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.PolicyState;
import dev.lockstep.core.model.ProtocolTimeouts;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.policy.NewRange;
import dev.lockstep.core.policy.PolicyPlanner;
import dev.lockstep.core.policy.TableRange;
import dev.lockstep.simulator.kernel.SimulatedNode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A coordinator that runs the planner's steps in the last epoch that it has held. */
final class SimulatedHolder extends SimulatedNode {
  private final PolicySimulation simulation;
  private CoordinatorLease observedLease = CoordinatorLease.NONE;
  private long epoch;
  private long renewalCount;

  SimulatedHolder(PolicySimulation simulation, String name) {
    super(simulation.scheduler, name);
    this.simulation = simulation;
  }

  @Override
  protected void initializeProcess() {
    epoch = 0;
    schedulePeriodicTimer((int) ProtocolTimeouts.LEASE_RENEWAL_INTERVAL_MILLIS, this::renewLease);
    schedulePeriodicTimer(
        2_000,
        () ->
            simulation.executeQuery(
                this, new Query.GetSummary(), summary -> observeLease(summary.lease())));
    schedulePeriodicTimer(
        1_000, () -> simulation.executeQuery(this, new Query.GetCatalog(), this::runSteps));
  }

  private void renewLease() {
    if (epoch != 0) {
      simulation.executeCommand(
          this, new LeaseCommand.RenewLease(epoch, ++renewalCount, List.of()), _ -> {});
    }
  }

  private void observeLease(CoordinatorLease lease) {
    if (lease.equals(observedLease)) {
      simulation.executeCommand(
          this,
          new LeaseCommand.AcquireLease(getName(), scheduler.getNowMillis(), lease, 0),
          result -> {
            if (result instanceof CommandResult.LeaseGranted(long granted) && granted > epoch) {
              epoch = granted;
              renewalCount = 0;
            }
          });
    }
    observedLease = lease;
  }

  private void runSteps(Catalog catalog) {
    Table table = catalog.tables().getFirst();
    PolicyState state = table.policy();
    if (state == null || epoch == 0) {
      return;
    }
    long currentKey = simulation.readWallClock();
    for (NewRange range :
        PolicyPlanner.planCreations(
            catalog, table, state.policy(), PolicySimulation.GRID, currentKey)) {
      sendCommand(new PolicyCommand.CreateRange(epoch, table.tableId(), range, List.of()));
    }
    switch (PolicyPlanner.planExpiry(table, state, observedLease, currentKey)) {
      case PolicyPlanner.Idle _ -> {}
      case PolicyPlanner.Wait _ -> scheduler.incrementCounter("limited drop");
      case PolicyPlanner.Start(TableRange range) ->
          sendCommand(
              new PolicyCommand.StartExpiry(
                  epoch, table.tableId(), range.partitionId(), currentKey));
      case PolicyPlanner.Cancel(long expiryId) ->
          sendCommand(new PolicyCommand.CancelExpiry(epoch, table.tableId(), expiryId));
      case PolicyPlanner.Finish(TableRange range, long expiryId) ->
          finishExpiry(
              range,
              new PolicyCommand.FinishExpiry(
                  epoch, table.tableId(), expiryId, table.schemaVersion(), range.listLeafIds()));
    }
  }

  private void finishExpiry(TableRange range, PolicyCommand.FinishExpiry command) {
    Set<Partition> unfinished = new HashSet<>(range.leaves());
    if (unfinished.isEmpty()) {
      sendCommand(command);
    }
    for (Partition leaf : range.leaves()) {
      SimulatedOwner owner = simulation.owners.get(leaf.shardId());
      var export =
          new PolicySimulation.Export(
              leaf.partitionId(), command.expiryId(), command.schemaVersion());
      simulation.network.<Boolean>call(
          this,
          owner,
          PolicySimulation.CALL_TIMEOUT_MILLIS,
          reply -> reply.accept(owner.pollExport(export)),
          finished -> {
            if (finished.orElse(false) && unfinished.remove(leaf) && unfinished.isEmpty()) {
              // The vote takes this time.
              scheduleTimer(scheduler.drawInt(1_000), () -> sendCommand(command));
            }
          });
    }
  }

  private void sendCommand(PolicyCommand command) {
    simulation.executeCommand(this, command, _ -> {});
  }
}
