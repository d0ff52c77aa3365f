package dev.lockstep.core.model;

import org.jspecify.annotations.Nullable;

/**
 * The evidence that a client has dropped a relation. A shard deletes no rows without it.
 *
 * @param catalogVersion the first version without the relation
 * @param partition null if the whole table was dropped
 * @param pending the shard of {@code partition} has not confirmed the drop, so it may still accept
 *     rows within its bounds
 */
public record DropRecord(
    long catalogVersion, long tableId, @Nullable Partition partition, boolean pending) {
  public long getRelationId() {
    return partition == null ? tableId : partition.partitionId();
  }

  public boolean concernsShard(int shardId) {
    return partition == null || partition.shardId() == shardId;
  }

  public boolean matchesPartition(long partitionId, String name) {
    return partition != null
        && partition.partitionId() == partitionId
        && partition.name().equals(name);
  }

  public DropRecord withConfirmation() {
    return new DropRecord(catalogVersion, tableId, partition, false);
  }
}
