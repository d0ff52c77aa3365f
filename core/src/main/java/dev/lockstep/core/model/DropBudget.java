package dev.lockstep.core.model;

/**
 * A token bucket that limits the drops of a policy. It counts the renewals of the coordinator
 * lease, so no wall clock can refill it. A takeover loses the renewals since the last drop.
 *
 * @param tokenCount the drops that were allowed at that renewal of that epoch
 */
public record DropBudget(double tokenCount, long epoch, long renewalCount) {
  public static final int MAX_BURST_COUNT = 10;
  public static final DropBudget FULL = new DropBudget(MAX_BURST_COUNT, 0, 0);
  private static final double MILLIS_PER_DAY = 86_400_000;

  /** Returns the number of drops that are allowed now, with its fraction. */
  public double countTokens(CoordinatorLease lease, int maxDropsPerDay) {
    long elapsedMillis =
        Math.max(0, lease.renewalCount() - (lease.epoch() == epoch ? renewalCount : 0))
            * ProtocolTimeouts.LEASE_RENEWAL_INTERVAL_MILLIS;
    return Math.min(
        Math.min(MAX_BURST_COUNT, maxDropsPerDay),
        tokenCount + maxDropsPerDay * (elapsedMillis / MILLIS_PER_DAY));
  }

  /** Returns the time until the next drop is allowed, or 0 if it is now. */
  public long computeDelayMillis(CoordinatorLease lease, int maxDropsPerDay) {
    double missingCount = Math.max(0, 1 - countTokens(lease, maxDropsPerDay));
    return (long) Math.ceil(missingCount * MILLIS_PER_DAY / maxDropsPerDay);
  }

  public DropBudget withDrop(CoordinatorLease lease, int maxDropsPerDay) {
    return new DropBudget(
        countTokens(lease, maxDropsPerDay) - 1, lease.epoch(), lease.renewalCount());
  }
}
