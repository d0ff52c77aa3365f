package dev.lockstep.gateway.session;

import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Predicts the shards of a connection's next REPEATABLE READ transaction. Under continuous
 * cross-shard writes every late join fails, so a retry succeeds only if it takes all its snapshots
 * at its first query. Not thread-safe.
 */
final class SnapshotShards {
  private Set<Integer> shardIds = Set.of();

  Set<Integer> getShardIds(Supplier<List<Integer>> allIds) {
    if (!shardIds.isEmpty() && !Set.copyOf(allIds.get()).containsAll(shardIds)) {
      // A shard was removed.
      clearPrediction();
    }
    return shardIds;
  }

  /** The first failure predicts {@code requiredIds}, and the second all shards. */
  void recordLateJoin(Set<Integer> requiredIds, List<Integer> allIds) {
    shardIds = shardIds.isEmpty() ? Set.copyOf(requiredIds) : Set.copyOf(allIds);
  }

  void clearPrediction() {
    shardIds = Set.of();
  }
}
