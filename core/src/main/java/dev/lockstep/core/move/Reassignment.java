package dev.lockstep.core.move;

/**
 * A request to build a partition on {@code targetShardId}, instead of on its owner or its present
 * target.
 *
 * @param partition as its owner describes it
 */
public record Reassignment(PartitionLoad partition, int targetShardId, String reason) {}
