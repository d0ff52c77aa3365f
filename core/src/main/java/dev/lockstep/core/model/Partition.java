package dev.lockstep.core.model;

import dev.lockstep.core.OptionalField;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One leaf partition, stored whole on one shard. In a table without a range key, each has the range
 * from MINVALUE to MAXVALUE.
 *
 * @param partitionId unique in the cluster and never reused
 * @param lowerBound inclusive; {@link Long#MIN_VALUE} means MINVALUE
 * @param upperBound exclusive; {@link Long#MAX_VALUE} means MAXVALUE
 * @param discreteBound null for a range partition
 * @param parent null for a direct partition of the table
 * @param foundOnServer a direct client of an adopted server has created it, so no agent does
 */
public record Partition(
    long partitionId,
    String name,
    long lowerBound,
    long upperBound,
    int shardId,
    @OptionalField @Nullable DiscreteBound discreteBound,
    @OptionalField @Nullable PartitionedRange parent,
    @OptionalField boolean foundOnServer) {
  public Partition(
      long partitionId,
      String name,
      long lowerBound,
      long upperBound,
      int shardId,
      @Nullable DiscreteBound discreteBound,
      @Nullable PartitionedRange parent) {
    this(partitionId, name, lowerBound, upperBound, shardId, discreteBound, parent, false);
  }

  /** Creates a range partition. */
  public Partition(long partitionId, String name, long lowerBound, long upperBound, int shardId) {
    this(partitionId, name, lowerBound, upperBound, shardId, null, null);
  }

  public boolean containsKey(long key) {
    return key >= lowerBound && (key < upperBound || upperBound == Long.MAX_VALUE);
  }

  /** Returns whether a row with a key in this range and {@code value} belongs here. */
  public boolean containsValue(@Nullable KeyValue value) {
    return discreteBound == null || discreteBound.containsValue(value);
  }

  /** Returns whether one table cannot have both partitions. */
  public boolean overlapsPartition(Partition other) {
    return lowerBound < other.upperBound
        && other.lowerBound < upperBound
        && (discreteBound == null
            || other.discreteBound == null
            || !Objects.equals(parent, other.parent)
            || discreteBound.overlapsBound(other.discreteBound));
  }

  /** Returns whether both are leaves of one partitioned range, which cannot share a shard. */
  public boolean hasSameParent(Partition other) {
    return parent != null && parent.equals(other.parent);
  }

  public Partition withFoundOnServer(boolean found) {
    return new Partition(
        partitionId, name, lowerBound, upperBound, shardId, discreteBound, parent, found);
  }

  public Partition withLocation(long newPartitionId, int newShardId) {
    return new Partition(
        newPartitionId, name, lowerBound, upperBound, newShardId, discreteBound, parent);
  }
}
