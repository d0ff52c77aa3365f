package dev.lockstep.core.metadata;

import dev.lockstep.core.TypeName;
import dev.lockstep.core.model.CoordinatorLease;
import java.util.List;

/** Commands on the coordinator lease. A holder receives LeaseGranted. */
public sealed interface LeaseCommand extends Command {
  /** Takes the lease and raises the epoch, if the lease still equals {@code observed}. */
  @TypeName("AcquireLease")
  record AcquireLease(
      String candidate, long requestId, CoordinatorLease observed, long timestampMillis)
      implements LeaseCommand {}

  /**
   * Renews the lease.
   *
   * @param renewalCount increases with each renewal of an epoch; a duplicate has no effect
   * @param unreachableShardIds the shards that have not answered the holder's latest call, which
   *     the metadata leader then probes
   */
  @TypeName("RenewLease")
  record RenewLease(long epoch, long renewalCount, List<Integer> unreachableShardIds)
      implements LeaseCommand {}
}
