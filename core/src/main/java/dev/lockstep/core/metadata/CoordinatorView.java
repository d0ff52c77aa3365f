package dev.lockstep.core.metadata;

import dev.lockstep.core.OptionalField;
import dev.lockstep.core.model.ChangeGroup;
import dev.lockstep.core.model.CoordinatorLease;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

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
    @OptionalField int formatVersion,
    @OptionalField List<Integer> nonMemberIds) {
  /** Returns the participants of every change. */
  public List<Integer> listMemberIds() {
    return IntStream.range(0, shardCount).boxed().filter(id -> !nonMemberIds.contains(id)).toList();
  }

  /** Returns the changes that share a decision, in the order of their submission. */
  public List<List<ActiveChange>> listGroups() {
    return ChangeGroup.groupMembers(changes, ActiveChange::change);
  }

  public List<ActiveChange> listUndecidedChanges() {
    return changes.stream().filter(active -> active.change().decision() == null).toList();
  }
}
