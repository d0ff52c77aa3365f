package dev.lockstep.shard.data;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The waits of the drops that this node's shards have voted against. A drop polls, so no lock queue
 * shows them. Thread-safe.
 */
final class DropWaits {
  /** Exceeds the interval between the rounds of a vote. */
  private static final Duration LIFETIME = Duration.ofMillis(1500);

  private record Key(int shardId, long waiterId) {}

  private record Wait(List<WaitGraph.Edge> edges, long timeNanos) {}

  private final Map<Key, Wait> waits = new ConcurrentHashMap<>();
  private volatile Set<WaitGraph.Edge> victims = Set.of();

  /** Replaces the waiter's edges on a shard; returns whether it must abort to end a deadlock. */
  boolean recordWait(int shardId, long waiterId, List<Long> blockerIds) {
    List<WaitGraph.Edge> edges =
        blockerIds.stream()
            .map(blockerId -> new WaitGraph.Edge(waiterId, WaitGraph.DROP_REQUEST, blockerId))
            .toList();
    Key key = new Key(shardId, waiterId);
    if (edges.stream().anyMatch(victims::contains)) {
      waits.remove(key);
      victims = Set.of();
      return true;
    }
    waits.put(key, new Wait(edges, System.nanoTime()));
    return false;
  }

  List<WaitGraph.Edge> listEdges() {
    waits.values().removeIf(wait -> System.nanoTime() - wait.timeNanos() > LIFETIME.toNanos());
    return waits.values().stream().flatMap(wait -> wait.edges().stream()).toList();
  }

  /** Replaces the edges whose drops fail at their next round. */
  void setVictims(List<WaitGraph.Edge> edges) {
    victims = Set.copyOf(edges);
  }
}
