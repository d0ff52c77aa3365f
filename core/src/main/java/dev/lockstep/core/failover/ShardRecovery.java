package dev.lockstep.core.failover;

import dev.lockstep.core.model.ShardPlacement;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Distinguishes a shard that is recovering from a crash from one that is lost. */
public final class ShardRecovery {
  private ShardRecovery() {}

  /**
   * Returns whether a majority of the replicas answers, and the shard waits only for one of them to
   * scan or replay its WAL.
   *
   * @param statuses the replicas that answered, by node name
   */
  public static boolean isRecovering(
      ShardPlacement placement, Map<String, ReplicaStatus> statuses) {
    String primary = placement.primary();
    return statuses.size() >= placement.getMajoritySize()
        && (primary == null
            ? statuses.values().stream()
                .anyMatch(status -> isWorking(status, ReplicaState.STARTING))
            : isWorking(statuses.get(primary), ReplicaState.PROMOTING));
  }

  /** An external server, which has no disk status, is STARTING whenever it is unreachable. */
  private static boolean isWorking(@Nullable ReplicaStatus status, ReplicaState state) {
    return status != null
        && status.state() == state
        && status.problem() == null
        && status.disk() != null;
  }
}
