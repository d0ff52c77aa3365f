package dev.lockstep.core.model;

import dev.lockstep.core.OptionalField;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A partition whose new version is built on another shard. The COMMIT switches its schema and its
 * owner.
 *
 * @param partition the partition on its source shard
 * @param indexNames the names of its indexes, by the name of the parent's index
 * @param newPartitionId its id on the target, which the metadata allocates
 * @param cancelled whether the partition was dropped, or has received another target
 * @param columnSettings those that a new partition would not receive
 * @param reason why the coordinator has added it; null for a move of the submitted plan
 */
public record Move(
    Partition partition,
    KeyType keyType,
    Map<String, String> indexNames,
    int targetShardId,
    long newPartitionId,
    boolean cancelled,
    @OptionalField List<ColumnSetting> columnSettings,
    @OptionalField @Nullable String reason) {
  /** Creates a move for a submission. */
  public Move(
      Partition partition, KeyType keyType, Map<String, String> indexNames, int targetShardId) {
    this(partition, keyType, indexNames, targetShardId, 0, false, List.of(), null);
  }

  /**
   * Returns whether {@code shardId} neither has a sibling of {@code partition} nor receives one in
   * {@code moves}.
   */
  public static boolean permitsTarget(
      Table table, List<Move> moves, Partition partition, int shardId) {
    return partition.parent() == null
        || (!table.findSiblingShardIds(partition).contains(shardId)
            && moves.stream()
                .noneMatch(
                    move ->
                        move.targetShardId == shardId && move.partition.hasSameParent(partition)));
  }

  public int getSourceShardId() {
    return partition.shardId();
  }

  public Partition getMovedPartition() {
    return partition.withLocation(newPartitionId, targetShardId);
  }

  /** Returns the move back to the source. The metadata must allocate its new partition id. */
  public Move createReverseMove() {
    return new Move(getMovedPartition(), keyType, Map.of(), getSourceShardId());
  }

  public Move withNewPartitionId(long partitionId) {
    return new Move(
        partition,
        keyType,
        indexNames,
        targetShardId,
        partitionId,
        cancelled,
        columnSettings,
        reason);
  }

  public Move withCancellation() {
    return new Move(
        partition,
        keyType,
        indexNames,
        targetShardId,
        newPartitionId,
        true,
        columnSettings,
        reason);
  }

  public Move withColumnSettings(List<ColumnSetting> settings) {
    return new Move(
        partition, keyType, indexNames, targetShardId, newPartitionId, cancelled, settings, reason);
  }

  public Move withReason(String newReason) {
    return new Move(
        partition,
        keyType,
        indexNames,
        targetShardId,
        newPartitionId,
        cancelled,
        columnSettings,
        newReason);
  }

  /** Returns whether the coordinator has added this move while the change was running. */
  public boolean isAdded() {
    return reason != null;
  }
}
