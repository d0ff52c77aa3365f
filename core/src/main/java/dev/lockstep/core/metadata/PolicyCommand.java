package dev.lockstep.core.metadata;

import dev.lockstep.core.TypeName;
import dev.lockstep.core.model.PartitionPolicy;
import dev.lockstep.core.policy.NewRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sets and runs the partition policy of a table. The result is Accepted or Rejected. */
public sealed interface PolicyCommand extends Command {
  long tableId();

  /** Replaces the policy, or removes it if {@code policy} is null. */
  @TypeName("SetPartitionPolicy")
  record SetPolicy(long tableId, @Nullable PartitionPolicy policy, boolean suspendsDrops)
      implements PolicyCommand {}

  /** A step of the lease holder, which requires the current epoch. */
  sealed interface Step extends PolicyCommand {
    long epoch();
  }

  /**
   * Creates a range with all its leaves. Rejected with VOTE_OPEN during a vote.
   *
   * @param shardGroups a leaf goes to the first group that has a shard for it
   */
  @TypeName("CreatePolicyRange")
  record CreateRange(long epoch, long tableId, NewRange range, List<List<Integer>> shardGroups)
      implements Step {}

  /** Begins the drop of the oldest expired range, if that has this id and the budget allows it. */
  @TypeName("StartExpiry")
  record StartExpiry(long epoch, long tableId, long partitionId, long currentKey) implements Step {}

  @TypeName("CancelExpiry")
  record CancelExpiry(long epoch, long tableId, long expiryId) implements Step {}

  /**
   * Drops the expiring range, if it still has exactly the leaves that were exported and have voted.
   *
   * @param schemaVersion that of the export; a swap replaces a closed partition by an open one
   */
  @TypeName("FinishExpiry")
  record FinishExpiry(
      long epoch, long tableId, long expiryId, long schemaVersion, List<Long> leafIds)
      implements Step {}
}
