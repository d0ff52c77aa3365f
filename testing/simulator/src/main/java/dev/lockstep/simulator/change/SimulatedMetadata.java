package dev.lockstep.simulator.change;

import static dev.lockstep.simulator.kernel.InvariantViolation.checkInvariant;

import dev.lockstep.core.coordinator.CoordinatorEnvironment;
import dev.lockstep.core.metadata.Command;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.LeaseCommand;
import dev.lockstep.core.metadata.MetadataSnapshot;
import dev.lockstep.core.metadata.MetadataStateMachine;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.simulator.kernel.Network;
import dev.lockstep.simulator.kernel.Scheduler;
import dev.lockstep.simulator.kernel.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The metadata group as one linearizable service around the production state machine. Raft is not
 * simulated: a fault of this node is a loss of quorum, and a restart replays the log from an older
 * snapshot, as a replica with a rolled-back disk does.
 */
final class SimulatedMetadata extends SimulatedNode {
  private final Network network;
  private final PromiseChecker checker;
  private final List<Command> logSuffix = new ArrayList<>();
  private final List<Consumer<LeaseCommand.RenewLease>> renewalListeners = new ArrayList<>();
  private MetadataSnapshot snapshot = MetadataSnapshot.EMPTY;
  private MetadataStateMachine machine = new MetadataStateMachine();
  private Predicate<Command> writeFault = _ -> false;

  SimulatedMetadata(Scheduler scheduler, Network network, PromiseChecker checker) {
    super(scheduler, "metadata");
    this.network = network;
    this.checker = checker;
  }

  @Override
  protected void initializeProcess() {
    MetadataSnapshot expected = machine.takeSnapshot();
    machine = new MetadataStateMachine();
    machine.restoreSnapshot(snapshot);
    long logIndex = snapshot.position();
    for (Command command : logSuffix) {
      machine.apply(++logIndex, command);
    }
    checkInvariant(
        machine.takeSnapshot().equals(expected),
        "P3: replay from a snapshot yields another state",
        snapshot.position());
  }

  void addRenewalListener(Consumer<LeaseCommand.RenewLease> listener) {
    renewalListeners.add(listener);
  }

  /** Sets a predicate that sees each arriving command and returns true to fail the write. */
  void setWriteFault(Predicate<Command> writeFault) {
    this.writeFault = writeFault;
  }

  void executeCommand(
      SimulatedNode client, Command command, Consumer<Optional<CommandResult>> callback) {
    network.call(
        client,
        this,
        CoordinatorEnvironment.METADATA_TIMEOUT_MILLIS,
        reply -> {
          if (writeFault.test(command)) {
            scheduler.recordEvent("metadata write failed", command);
          } else {
            scheduleTimer(scheduler.drawInt(10), () -> reply.accept(applyCommand(command)));
          }
        },
        callback);
  }

  <R> void executeQuery(SimulatedNode client, Query<R> query, Consumer<Optional<R>> callback) {
    network.call(
        client,
        this,
        CoordinatorEnvironment.METADATA_TIMEOUT_MILLIS,
        reply -> reply.accept(machine.query(query)),
        callback);
  }

  /** Commits {@code command} immediately, without the network. */
  CommandResult applyCommand(Command command) {
    logSuffix.add(command);
    CommandResult result = machine.apply(snapshot.position() + logSuffix.size(), command);
    if (!(command instanceof LeaseCommand.RenewLease renewal)) {
      scheduler.recordEvent("metadata record", command, result.getClass().getSimpleName());
      checker.checkMetadata(machine.takeSnapshot());
    } else if (result instanceof CommandResult.LeaseGranted) {
      renewalListeners.forEach(listener -> listener.accept(renewal));
    }
    if (scheduler.drawBoolean(0.05)) {
      snapshot = machine.takeSnapshot();
      logSuffix.clear();
    }
    return result;
  }
}
