package dev.lockstep.gateway.routing;

import dev.lockstep.client.ShardClient;
import dev.lockstep.client.ShardMethods;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.DropRecord;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.rpc.RpcException;
import dev.lockstep.wire.link.LinkException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The dropped partitions that their shards may still have. The confirmation of a drop raises no
 * catalog version, so the gateway asks the shard. Thread-safe.
 */
public final class PendingDrops {
  private static final Duration SYNC_TIMEOUT = Duration.ofSeconds(2);

  private final ShardClient shards;
  private final Set<Long> appliedPartitionIds = ConcurrentHashMap.newKeySet();

  PendingDrops(ShardClient shards) {
    this.shards = shards;
  }

  /** Forgets the drops that {@code catalog} no longer has. */
  void observeCatalog(Catalog catalog) {
    appliedPartitionIds.retainAll(catalog.drops().stream().map(DropRecord::getRelationId).toList());
  }

  public List<Partition> listPartitions(Catalog catalog, Table table) {
    return catalog.drops().isEmpty()
        ? List.of()
        : catalog.drops().stream()
            .filter(drop -> drop.pending() && drop.tableId() == table.tableId())
            .map(DropRecord::partition)
            .filter(Objects::nonNull)
            .filter(partition -> !appliedPartitionIds.contains(partition.partitionId()))
            .toList();
  }

  /** Throws STALE, so that the statement is repeated, unless the shard has applied the drop. */
  public void confirmDrop(Catalog catalog, Table table, Partition partition) {
    int shardId = partition.shardId();
    for (DropRecord drop : catalog.drops()) {
      if (drop.matchesPartition(partition.partitionId(), partition.name())) {
        try {
          shards.call(
              shardId,
              ShardMethods.SYNC_CATALOG,
              new ShardMethods.SyncRequest(shardId, drop.catalogVersion(), false, table.tableId()),
              SYNC_TIMEOUT);
        } catch (RpcException notApplied) {
          throw new LinkException(
              LinkException.Kind.STALE,
              "shard %d has not applied the drop of partition \"%s\""
                  .formatted(shardId, partition.name()));
        }
        appliedPartitionIds.add(partition.partitionId());
      }
    }
  }
}
