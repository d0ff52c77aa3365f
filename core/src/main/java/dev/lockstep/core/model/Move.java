package dev.lockstep.core.model;

import dev.lockstep.core.OptionalField;
import java.util.List;
import java.util.Map;

/**
 * A partition whose new version is built on another shard. The COMMIT switches its schema and its
 * owner.
 *
 * @param partition the partition on its source shard
 * @param indexNames the names of its indexes, by the name of the parent's index
 * @param newPartitionId its id on the target, which the submission allocates
 * @param cancelled whether the partition was dropped during the change
 * @param columnSettings those that a new partition would not receive
 */
public record Move(
    Partition partition,
    KeyType keyType,
    Map<String, String> indexNames,
    int targetShardId,
    long newPartitionId,
    boolean cancelled,
    @OptionalField List<ColumnSetting> columnSettings) {
  /** Creates a move for a submission. */
  public Move(
      Partition partition, KeyType keyType, Map<String, String> indexNames, int targetShardId) {
    this(partition, keyType, indexNames, targetShardId, 0, false, List.of());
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

  public Move withNewPartitionId(long partitionId) {
    return new Move(
        partition, keyType, indexNames, targetShardId, partitionId, cancelled, columnSettings);
  }

  public Move withCancellation() {
    return new Move(
        partition, keyType, indexNames, targetShardId, newPartitionId, true, columnSettings);
  }

  public Move withColumnSettings(List<ColumnSetting> settings) {
    return new Move(
        partition, keyType, indexNames, targetShardId, newPartitionId, cancelled, settings);
  }
}
