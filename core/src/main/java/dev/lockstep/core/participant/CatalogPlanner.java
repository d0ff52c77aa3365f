package dev.lockstep.core.participant;

import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToLongFunction;

/** Decides how a shard makes its partitions match the catalog, as pure functions. */
public final class CatalogPlanner {
  private CatalogPlanner() {}

  /** The partitions to drop, and those to create afterwards. */
  public record PartitionPlan(Set<Long> droppedIds, List<Partition> created) {}

  /**
   * Returns the plan for one table, or nothing while a swap must precede it. The caller has
   * acquired the table from the {@link OperationScheduler}.
   *
   * @param table has only the partitions of {@code shardId}
   * @param localVersion the schema version of the shard's copy of the table
   */
  public static Optional<PartitionPlan> planPartitions(
      int shardId, Table table, long localVersion, Set<Long> localPartitionIds) {
    if (!table.permitsReconciliation(shardId, localVersion)) {
      return Optional.empty();
    }
    Set<Long> droppedIds = new TreeSet<>(localPartitionIds);
    List<Partition> created = new ArrayList<>();
    for (Partition partition : table.partitions()) {
      if (!droppedIds.remove(partition.partitionId())) {
        created.add(partition);
      }
    }
    return Optional.of(new PartitionPlan(droppedIds, created));
  }

  /**
   * Returns whether the shard has swapped every revision of {@code catalog}. Until then it must not
   * store the catalog's version, so that each view delivers the catalog again.
   */
  public static boolean hasAllRevisions(Catalog catalog, ToLongFunction<Table> getLocalVersion) {
    return catalog.tables().stream()
        .allMatch(
            table ->
                table.history().stream()
                    .allMatch(
                        revision ->
                            revision.schemaVersion() <= getLocalVersion.applyAsLong(table)));
  }
}
