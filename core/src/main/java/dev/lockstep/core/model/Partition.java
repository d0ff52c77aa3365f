package dev.lockstep.core.model;

/**
 * One range partition, stored whole on one shard.
 *
 * @param partitionId unique in the cluster and never reused
 * @param lowerBound inclusive; {@link Long#MIN_VALUE} means MINVALUE
 * @param upperBound exclusive; {@link Long#MAX_VALUE} means MAXVALUE
 */
public record Partition(
    long partitionId, String name, long lowerBound, long upperBound, int shardId) {
  public boolean containsKey(long key) {
    return key >= lowerBound && (key < upperBound || upperBound == Long.MAX_VALUE);
  }
}
