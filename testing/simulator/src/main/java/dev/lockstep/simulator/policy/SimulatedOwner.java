package dev.lockstep.simulator.policy;

import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.policy.PolicyPlanner;
import dev.lockstep.simulator.kernel.SimulatedNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** A shard that accepts rows, closes and exports leaves, and swaps them for open copies. */
final class SimulatedOwner extends SimulatedNode {
  private static final class Leaf {
    final String name;
    final Set<Long> expiryIds = new TreeSet<>();
    int rowCount;

    Leaf(String name) {
      this.name = name;
    }
  }

  private final PolicySimulation simulation;
  private final int shardId;
  private final Map<Long, Leaf> leavesById = new TreeMap<>();
  private final Set<PolicySimulation.Export> startedExports = new HashSet<>();
  private final Set<PolicySimulation.Export> finishedExports = new HashSet<>();
  private Catalog storedCatalog = Catalog.EMPTY;
  private Catalog newestCatalog = Catalog.EMPTY;
  private long appliedVersion;
  private long schemaVersion = Table.INITIAL_VERSION;

  SimulatedOwner(PolicySimulation simulation, int shardId) {
    super(simulation.scheduler, "shard-" + shardId);
    this.simulation = simulation;
    this.shardId = shardId;
  }

  /** A new primary starts from a stored catalog that can be older than its triggers. */
  @Override
  protected void initializeProcess() {
    newestCatalog = storedCatalog;
    startedExports.clear();
    finishedExports.clear();
    reopenLeaves();
    schedulePeriodicTimer(
        500,
        () ->
            simulation.executeQuery(
                this,
                new Query.GetCatalog(),
                catalog -> applyCatalog(catalog.restrictToShard(shardId))));
    schedulePeriodicTimer(100, this::insertRow);
    schedulePeriodicTimer(1_000, this::reopenLeaves);
  }

  boolean hasClosedLeaf() {
    return leavesById.values().stream().anyMatch(leaf -> !leaf.expiryIds.isEmpty());
  }

  private void applyCatalog(Catalog catalog) {
    if (catalog.version() > newestCatalog.version()) {
      newestCatalog = catalog;
    }
    // A pending drop or swap leaves the old partitions in use.
    if (catalog.version() <= appliedVersion || scheduler.drawBoolean(0.3)) {
      return;
    }
    appliedVersion = catalog.version();
    storedCatalog = scheduler.drawBoolean(0.5) ? catalog : storedCatalog;
    Table table = catalog.tables().getFirst();
    leavesById.keySet().retainAll(table.partitions().stream().map(Partition::partitionId).toList());
    table
        .partitions()
        .forEach(leaf -> leavesById.putIfAbsent(leaf.partitionId(), new Leaf(leaf.name())));
    if (table.schemaVersion() != schemaVersion) {
      schemaVersion = table.schemaVersion();
      if (hasClosedLeaf()) {
        scheduler.recordEvent("swap of a closed leaf", getName());
      }
      leavesById.values().forEach(leaf -> leaf.expiryIds.clear());
      finishedExports.clear();
    }
  }

  private void insertRow() {
    if (leavesById.isEmpty()) {
      return;
    }
    List<Long> leafIds = new ArrayList<>(leavesById.keySet());
    long leafId = scheduler.drawBoolean(0.5) ? leafIds.getFirst() : scheduler.drawElement(leafIds);
    Leaf leaf = leavesById.get(leafId);
    if (leaf != null && leaf.expiryIds.isEmpty()) {
      simulation.acknowledgeRows(leafId, ++leaf.rowCount);
    } else {
      scheduler.incrementCounter("refused write");
    }
  }

  private void reopenLeaves() {
    for (Leaf leaf : leavesById.values()) {
      if (leaf.expiryIds.removeIf(
          expiryId ->
              PolicyPlanner.requiresReopening(
                  newestCatalog, PolicySimulation.TABLE_ID, leaf.name, expiryId))) {
        scheduler.recordEvent("reopening", leaf.name);
        finishedExports.clear();
      }
    }
  }

  /** Starts or polls an export, and returns whether it is finished. */
  boolean pollExport(PolicySimulation.Export export) {
    Leaf leaf = leavesById.get(export.leafId());
    if (leaf == null
        || export.schemaVersion() != schemaVersion
        || newestCatalog
            .findTable(PolicySimulation.TABLE_ID)
            .map(Table::policy)
            .filter(state -> state.hasExpiry(export.expiryId()))
            .isEmpty()) {
      return false;
    }
    if (!finishedExports.contains(export) && startedExports.add(export)) {
      leaf.expiryIds.add(export.expiryId());
      int rowCount = leaf.rowCount;
      scheduleTimer(
          scheduler.drawInt(1_500),
          () -> {
            startedExports.remove(export);
            if (leaf.expiryIds.contains(export.expiryId())) {
              simulation.storeExport(export, rowCount);
              finishedExports.add(export);
            }
          });
    }
    return finishedExports.contains(export);
  }
}
