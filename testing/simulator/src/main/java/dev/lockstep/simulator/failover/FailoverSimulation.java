package dev.lockstep.simulator.failover;

import static dev.lockstep.simulator.kernel.InvariantViolation.checkInvariant;

import dev.lockstep.core.metadata.MetadataStateMachine;
import dev.lockstep.core.metadata.PlacementCommand;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.simulator.failover.SimulatedReplica.WalRecord;
import dev.lockstep.simulator.kernel.Network;
import dev.lockstep.simulator.kernel.NodeFaults;
import dev.lockstep.simulator.kernel.Scheduler;
import dev.lockstep.simulator.kernel.SimulatedNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One shard of three replicas under faults, with the production planner, election and metadata
 * commands. No acknowledged write may be lost, no leased read may be stale, and the preferred
 * primary must serve once faults stop. Two drivers run at once in one epoch, which is more
 * concurrency than the coordinator lease permits.
 */
public final class FailoverSimulation {
  static final List<String> NODE_NAMES = List.of("a", "b", "c");
  private static final int FAULT_COUNT = 20;
  private static final long RECOVERY_TIMEOUT_MILLIS = 300_000;

  final Scheduler scheduler;
  final Network network;

  /** For each gateway, the nodes that it does not reach. */
  final List<Set<String>> unreachableNodesByGateway = new ArrayList<>();

  private final MetadataStateMachine metadata = new MetadataStateMachine();
  private final SimulatedNode metadataNode;
  private final List<SimulatedReplica> replicas = new ArrayList<>();
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final Map<String, List<WalRecord>> backups = new HashMap<>();
  private List<WalRecord> acknowledged = List.of();
  private @Nullable SimulatedReplica lastDamaged;
  private long logIndex;

  private FailoverSimulation(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.network = new Network(scheduler);
    this.metadataNode =
        new SimulatedNode(scheduler, "metadata") {
          @Override
          protected void initializeProcess() {}
        };
  }

  /** Runs one seed and throws on the first violation. */
  public static void run(Scheduler scheduler) {
    FailoverSimulation simulation = startShard(scheduler);
    simulation.injectFaults();
    simulation.awaitRecovery();
  }

  /** Returns once the preferred primary serves. */
  static FailoverSimulation startShard(Scheduler scheduler) {
    FailoverSimulation simulation = new FailoverSimulation(scheduler);
    simulation.startNodes();
    simulation.awaitRecovery();
    return simulation;
  }

  SimulatedReplica getReplica(String name) {
    return replicas.get(NODE_NAMES.indexOf(name));
  }

  /** Applies {@code commands} and replies with the placement. */
  void callMetadata(
      SimulatedNode client,
      List<PlacementCommand> commands,
      Consumer<Optional<ShardPlacement>> callback) {
    network.call(
        client,
        metadataNode,
        3_000,
        reply -> {
          commands.forEach(command -> metadata.apply(++logIndex, command));
          reply.accept(getPlacement());
        },
        callback);
  }

  void acknowledgeWrites(String nodeName, List<WalRecord> records) {
    int commonCount = Math.min(records.size(), acknowledged.size());
    checkInvariant(
        commonCount == 0 || records.get(commonCount - 1).equals(acknowledged.get(commonCount - 1)),
        "an acknowledged write was lost",
        nodeName,
        commonCount);
    if (records.size() > acknowledged.size()) {
      acknowledged = records;
    }
  }

  void checkRead(String nodeName, List<WalRecord> records) {
    checkInvariant(
        acknowledged.isEmpty()
            || records.lastIndexOf(acknowledged.getLast()) == acknowledged.size() - 1,
        "a leased read missed an acknowledged write",
        nodeName);
  }

  private void startNodes() {
    metadata.apply(++logIndex, new PlacementCommand.InitializeTopology(List.of(NODE_NAMES)));
    NODE_NAMES.forEach(name -> replicas.add(new SimulatedReplica(this, name)));
    nodes.addAll(replicas);
    nodes.addAll(
        List.of(
            metadataNode,
            new SimulatedFailoverDriver(this, "driver-0"),
            new SimulatedFailoverDriver(this, "driver-1")));
    nodes.forEach(SimulatedNode::start);
  }

  private void injectFaults() {
    network.setFaultProbability(scheduler.drawInt(10) / 100.0);
    for (int faultIndex = 0; faultIndex < FAULT_COUNT; faultIndex++) {
      SimulatedReplica replica = scheduler.drawElement(replicas);
      switch (scheduler.drawInt(6)) {
        case 0 -> damageDisk(replica);
        case 1 -> backups.put(replica.getName(), replica.wal);
        case 2, 3 -> NodeFaults.injectRandomFault(scheduler, replica);
        default -> NodeFaults.injectRandomFault(scheduler, scheduler.drawElement(nodes));
      }
      scheduler.runFor(scheduler.drawInt(200 << scheduler.drawInt(7)));
    }
    network.setFaultProbability(0);
    nodes.forEach(SimulatedNode::recover);
  }

  /** Empties or rolls back a disk. Three copies tolerate one such disk at a time. */
  private void damageDisk(SimulatedReplica replica) {
    if (lastDamaged == null || lastDamaged.isCaughtUp()) {
      lastDamaged = replica;
      replica.crash();
      replica.diskVerified = false;
      List<WalRecord> backup = backups.get(replica.getName());
      replica.wal = scheduler.drawBoolean(0.75) ? backup : null;
      scheduler.recordEvent(
          replica.wal == null ? "disk emptied" : "disk rolled back", replica.getName());
      scheduler.schedule(scheduler.drawInt(5_000), replica::recover);
    }
  }

  void awaitRecovery() {
    long startMillis = scheduler.getNowMillis();
    boolean recovered =
        scheduler.runUntil(
            () ->
                !acknowledged.isEmpty()
                    && acknowledged.getLast().id() > startMillis
                    && replicas.stream().allMatch(SimulatedReplica::isCaughtUp)
                    && acknowledged.getLast().term() == getPlacement().term()
                    && NODE_NAMES.getFirst().equals(getPlacement().primary()),
            RECOVERY_TIMEOUT_MILLIS);
    checkInvariant(recovered, "the shard did not recover", getPlacement());
  }

  ShardPlacement getPlacement() {
    return metadata.query(new Query.GetTopology()).getShard(0);
  }
}
