package dev.lockstep.core.model;

import java.util.List;

/**
 * The placement of every shard.
 *
 * @param shards indexed by shard id; empty before the cluster is initialized
 */
public record Topology(List<ShardPlacement> shards) {
  public ShardPlacement getShard(int shardId) {
    return shards.get(shardId);
  }
}
