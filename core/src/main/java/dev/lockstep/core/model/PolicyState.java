package dev.lockstep.core.model;

import org.jspecify.annotations.Nullable;

/**
 * A table's partition policy and its progress.
 *
 * @param expiry the one range whose drop has begun
 * @param dropsSuspended set by a restore, whose purpose can be to recover a dropped range
 */
public record PolicyState(
    PartitionPolicy policy, DropBudget budget, @Nullable Expiry expiry, boolean dropsSuspended) {
  /**
   * A range that is about to be dropped. With an archive, its shards close it to writes.
   *
   * @param expiryId the first catalog version that has this record
   */
  public record Expiry(long expiryId, String rangeName, long lowerBound) {}

  public boolean hasExpiry(long expiryId) {
    return expiry != null && expiry.expiryId() == expiryId;
  }

  public PolicyState withoutExpiry() {
    return new PolicyState(policy, budget, null, dropsSuspended);
  }

  public PolicyState withSuspendedDrops() {
    return new PolicyState(policy, budget, null, true);
  }
}
