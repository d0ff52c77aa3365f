package dev.lockstep.core.model;

/**
 * A range partition that is itself partitioned. Only the metadata has it: a shard stores at most
 * one of its leaves, as a partition of the table with the bounds of this range.
 *
 * @param partitionId from the sequence of {@link Partition#partitionId}
 */
public record PartitionedRange(
    long partitionId, String name, long lowerBound, long upperBound, PartitionKey key) {
  public boolean overlapsRange(long otherLowerBound, long otherUpperBound) {
    return lowerBound < otherUpperBound && otherLowerBound < upperBound;
  }
}
