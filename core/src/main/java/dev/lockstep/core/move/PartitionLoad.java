package dev.lockstep.core.move;

import dev.lockstep.core.OptionalField;
import dev.lockstep.core.model.ColumnSetting;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.Partition;
import java.util.List;
import java.util.Map;

/**
 * The size and the write rate of a partition.
 *
 * @param indexNames as in {@link Move}
 * @param columnSettings likewise
 */
public record PartitionLoad(
    long partitionId,
    long bytes,
    double writesPerSecond,
    Map<String, String> indexNames,
    @OptionalField List<ColumnSetting> columnSettings) {
  public PartitionLoad(
      long partitionId, long bytes, double writesPerSecond, Map<String, String> indexNames) {
    this(partitionId, bytes, writesPerSecond, indexNames, List.of());
  }

  /** Returns the move of {@code partition}, which this load describes. */
  public Move createMove(Partition partition, KeyType keyType, int targetShardId) {
    return new Move(partition, keyType, indexNames, targetShardId)
        .withColumnSettings(columnSettings);
  }
}
