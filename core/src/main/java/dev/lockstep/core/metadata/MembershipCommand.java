package dev.lockstep.core.metadata;

import dev.lockstep.core.TypeName;
import dev.lockstep.core.model.Membership;
import dev.lockstep.core.model.ShardState;
import java.util.List;

/** The operator's commands that add and remove shards. */
public sealed interface MembershipCommand extends Command {
  /**
   * Adds PROVISIONING shards, whose ids start at {@code firstShardId}.
   *
   * @param replicaSets for each of them, the node names with the preferred primary first
   */
  @TypeName("AddShards")
  record AddShards(
      int firstShardId, List<List<String>> replicaSets, List<Membership.AddedNode> nodes)
      implements MembershipCommand {}

  @TypeName("SetShardStates")
  record SetShardStates(List<Integer> shardIds, ShardState state) implements MembershipCommand {}
}
