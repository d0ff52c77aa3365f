package dev.lockstep.gateway.session;

import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Predicts the shards of a connection's next REPEATABLE READ transaction. Under continuous
 * cross-shard writes every late join fails, so a retry succeeds only if it takes all its snapshots
 * at its first query. Not thread-safe.
 */
final class SnapshotShards {
  private Set<Integer> shardIds = Set.of();

  Set<Integer> getShardIds() {
    return shardIds;
  }

  /** The first failure predicts {@code requiredIds}, and the second all shards. */
  void recordLateJoin(Set<Integer> requiredIds, int shardCount) {
    shardIds =
        shardIds.isEmpty()
            ? Set.copyOf(requiredIds)
            : IntStream.range(0, shardCount).boxed().collect(Collectors.toSet());
  }

  void clearPrediction() {
    shardIds = Set.of();
  }
}
