package dev.lockstep.core.model;

import org.jspecify.annotations.Nullable;

/**
 * The coordinator lease. It has no expiry time: a candidate takes it over after observing the same
 * {@code renewalCount} for a timeout on its own monotonic clock.
 *
 * @param holder the node name, or null before the first grant
 * @param requestId identifies the acquisition, so that a retry does not raise the epoch twice
 */
public record CoordinatorLease(
    long epoch, @Nullable String holder, long requestId, long renewalCount) {
  public static final CoordinatorLease NONE = new CoordinatorLease(0, null, 0, 0);

  public boolean isHeldBy(String candidate, long candidateRequestId) {
    return candidate.equals(holder) && requestId == candidateRequestId;
  }
}
