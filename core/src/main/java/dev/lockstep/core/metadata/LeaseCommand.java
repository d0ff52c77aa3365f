package dev.lockstep.core.metadata;

import dev.lockstep.core.TypeName;
import dev.lockstep.core.model.CoordinatorLease;
import java.util.List;

/** Commands on the coordinator lease and the quorum clock. A holder receives LeaseGranted. */
public sealed interface LeaseCommand extends Command {
  /** Takes the lease and raises the epoch, if the lease still equals {@code observed}. */
  @TypeName("AcquireLease")
  record AcquireLease(
      String candidate, long requestId, CoordinatorLease observed, long timestampMillis)
      implements LeaseCommand {}

  /**
   * Renews the lease and advances the quorum clock, which measures the shard and vote timeouts.
   *
   * @param renewalCount increases with each renewal of an epoch; a duplicate has no effect
   * @param elapsedMillis the holder's monotonic time since it sent the previous renewal
   * @param unreachableShardIds the shards whose latest call failed
   */
  @TypeName("RenewLease")
  record RenewLease(
      long epoch, long renewalCount, long elapsedMillis, List<Integer> unreachableShardIds)
      implements LeaseCommand {}

  /**
   * Has a renewal's effect on the timers, if the quorum clock still equals {@code
   * observedClockMillis}. Metadata replicas send it while no holder renews. The result is Accepted
   * or Rejected.
   */
  @TypeName("AdvanceClock")
  record AdvanceClock(
      long observedClockMillis, long elapsedMillis, List<Integer> unreachableShardIds)
      implements LeaseCommand {}
}
