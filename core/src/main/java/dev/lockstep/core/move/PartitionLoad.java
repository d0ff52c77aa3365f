package dev.lockstep.core.move;

import java.util.Map;

/**
 * The size and the write rate of a partition.
 *
 * @param indexNames as in {@link dev.lockstep.core.model.Move}
 */
public record PartitionLoad(
    long partitionId, long bytes, double writesPerSecond, Map<String, String> indexNames) {}
