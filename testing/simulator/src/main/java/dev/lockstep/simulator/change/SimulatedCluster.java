package dev.lockstep.simulator.change;

import dev.lockstep.core.metadata.CatalogCommand;
import dev.lockstep.core.metadata.ChangeCommand;
import dev.lockstep.core.metadata.PlacementCommand;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableDefinition;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.simulator.kernel.Network;
import dev.lockstep.simulator.kernel.Scheduler;
import dev.lockstep.simulator.kernel.SimulatedNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The nodes of one simulation, with two managed tables. */
final class SimulatedCluster {
  final Scheduler scheduler;
  final FaultProfile profile;
  final Network network;
  final PromiseChecker checker;
  final SimulatedMetadata metadata;
  final List<SimulatedCoordinator> coordinators = new ArrayList<>();
  final List<SimulatedMonitor> monitors = new ArrayList<>();
  final List<SimulatedShard> shards = new ArrayList<>();
  final List<SimulatedGateway> gateways = new ArrayList<>();
  final List<Long> tableIds;

  /** Whether the changes of the operator have moves, and gateways route writes by partition. */
  boolean movesPartitions;

  /** Whether moves are also added to running changes. */
  boolean addsMoves;

  /** Whether the operator also submits changes of both tables. */
  boolean submitsGroups;

  /** Whether the operator also submits repacks, and changes that have a window. */
  boolean submitsMaintenance;

  /** The timestamp of the metadata's ticks. The window of each change contains 0. */
  long tickTimestampMillis;

  /** Whether most changes are retained. The wall clocks then differ by at most a second. */
  boolean retainsChanges;

  /** For a change that must abort, the shard with a row that violates its schema. */
  final Map<String, Integer> invalidRowShardIds = new HashMap<>();

  SimulatedCluster(Scheduler scheduler, FaultProfile profile, int shardCount) {
    this.scheduler = scheduler;
    this.profile = profile;
    network = new Network(scheduler);
    checker = new PromiseChecker(shardId -> shards.get(shardId).getData());
    metadata = new SimulatedMetadata(scheduler, network, checker);
    IntStream.range(0, 3).forEach(index -> coordinators.add(new SimulatedCoordinator(this, index)));
    IntStream.range(0, profile == FaultProfile.NONE ? 0 : 3)
        .forEach(index -> monitors.add(new SimulatedMonitor(this, index)));
    IntStream.range(0, shardCount).forEach(index -> shards.add(new SimulatedShard(this, index)));

    metadata.applyCommand(
        new PlacementCommand.InitializeTopology(
            shards.stream().map(shard -> List.of(shard.getName())).toList()));
    for (String name : List.of("events", "orders")) {
      metadata.applyCommand(
          new CatalogCommand.CreateTable(
              "create-" + name,
              new TableDefinition(name, "", Map.of(), "day", KeyType.DATE),
              TableSchema.EMPTY));
    }
    tableIds = checker.getMetadata().catalog().tables().stream().map(Table::tableId).toList();
    IntStream.range(0, profile == FaultProfile.NONE ? 0 : 3)
        .forEach(
            index ->
                gateways.add(
                    new SimulatedGateway(this, index, tableIds.get(index % tableIds.size()))));
  }

  void recoverAllNodes() {
    metadata.recover();
    monitors.forEach(SimulatedNode::recover);
    coordinators.forEach(SimulatedNode::recover);
    shards.forEach(SimulatedNode::recover);
    gateways.forEach(SimulatedNode::recover);
  }

  /** Submits a change with the default options, without the network. */
  void submitChange(String changeId) {
    submitChange(changeId, tableIds.getFirst());
  }

  void submitChange(String changeId, long tableId) {
    Table table = checker.getMetadata().catalog().findTable(tableId).orElseThrow();
    metadata.applyCommand(
        new ChangeCommand.Submit(
            changeId,
            table.tableId(),
            table.schemaVersion(),
            ChangePlan.EMPTY,
            ChangeOptions.DEFAULT,
            0));
  }

  boolean hasNoActiveChange() {
    return checker.getMetadata().activeChanges().isEmpty();
  }

  SimulatedCoordinator getLeaseHolder() {
    return findCoordinator(checker.getMetadata().lease().holder()).orElse(coordinators.getFirst());
  }

  Optional<SimulatedCoordinator> findCoordinator(@Nullable String name) {
    return coordinators.stream().filter(node -> node.getName().equals(name)).findFirst();
  }

  boolean hasInvalidRow(String changeId, int shardId) {
    return invalidRowShardIds.getOrDefault(changeId, -1) == shardId;
  }

  int drawCopyMillis() {
    return profile == FaultProfile.NONE ? 0 : scheduler.drawInt(addsMoves ? 3_000 : 1_000);
  }

  /** About one in ten protocol phases has a shard that waits seconds for a lock. */
  int drawLockWaitMillis() {
    return profile == FaultProfile.NONE
        ? 0
        : scheduler.drawInt(scheduler.drawBoolean(0.1 / shards.size()) ? 4_000 : 30);
  }
}
