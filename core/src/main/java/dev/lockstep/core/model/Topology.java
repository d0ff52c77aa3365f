package dev.lockstep.core.model;

import dev.lockstep.core.OptionalField;
import java.util.List;
import java.util.Objects;

/**
 * The placement of every shard.
 *
 * @param shards indexed by shard id; empty before the cluster is initialized
 */
public record Topology(List<ShardPlacement> shards, @OptionalField Membership membership) {
  private static final long HASH_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

  public Topology {
    membership =
        Objects.requireNonNullElse(membership, Membership.INITIAL).withInitialCount(shards.size());
  }

  public Topology(List<ShardPlacement> shards) {
    this(shards, Membership.INITIAL);
  }

  /** Returns a hash that ignores the replicated positions, which advance with every write. */
  public static long hashPrimaries(List<ShardPlacement> shards) {
    long hash = 1;
    for (ShardPlacement shard : shards) {
      hash = (hash + shard.term()) * HASH_MULTIPLIER;
      hash = (hash + Objects.hashCode(shard.primary())) * HASH_MULTIPLIER;
    }
    return hash;
  }

  public List<Integer> listMemberIds() {
    return membership.listShardIds(ShardState::isMember);
  }

  /** Returns the placements of all shards but the removed ones. */
  public List<ShardPlacement> listRunningShards() {
    return shards.stream()
        .filter(shard -> membership.getState(shard.shardId()) != ShardState.REMOVED)
        .toList();
  }

  public ShardPlacement getShard(int shardId) {
    return shards.get(shardId);
  }
}
