package dev.lockstep.core.metadata;

import dev.lockstep.core.OptionalField;
import dev.lockstep.core.model.CoordinatorLease;
import java.util.List;
import java.util.Map;

/**
 * The metadata input of the coordinator's planner.
 *
 * @param quorumClockMillis the sum of all ticks; 0 before the first
 * @param unreachableSinceMillis for each unreachable shard id, the quorum clock when it was first
 *     reported
 */
public record CoordinatorView(
    long position,
    CoordinatorLease lease,
    int shardCount,
    long quorumClockMillis,
    Map<Integer, Long> unreachableSinceMillis,
    List<ActiveChange> changes,
    @OptionalField int formatVersion) {
  public List<ActiveChange> listUndecidedChanges() {
    return changes.stream().filter(active -> active.change().decision() == null).toList();
  }
}
