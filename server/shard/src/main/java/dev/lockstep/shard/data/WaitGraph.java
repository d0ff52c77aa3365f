package dev.lockstep.shard.data;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Which clients wait for the locks of which others. */
record WaitGraph(List<Edge> edges) {
  /**
   * Stands for the running changes, which wait for clients' snapshots, and for the clients and
   * prepared transactions that wait for those changes. It is never a victim.
   */
  static final long MIGRATION_ID = Long.MIN_VALUE;

  /** The {@code requestStartNanos} of a client that waits in the vote of a drop. */
  static final long DROP_REQUEST = Long.MIN_VALUE;

  /** {@code requestStartNanos} distinguishes the requests of one waiter on one node. */
  record Edge(long waiterId, long requestStartNanos, long blockerId) {
    /** A wait for a client that waits for a change is a wait for that change. */
    Edge resolveBlocker(Set<Long> changeWaiterIds) {
      return changeWaiterIds.contains(blockerId)
          ? new Edge(waiterId, requestStartNanos, MIGRATION_ID)
          : this;
    }
  }

  /** Applies {@link Edge#resolveBlocker} to each edge. */
  WaitGraph resolveBlockers(Set<Long> changeWaiterIds) {
    return new WaitGraph(edges.stream().map(edge -> edge.resolveBlocker(changeWaiterIds)).toList());
  }

  /** Returns the graph whose cycles PostgreSQL would also report as deadlocks. */
  WaitGraph withoutMigrations() {
    return new WaitGraph(edges.stream().filter(edge -> edge.blockerId() != MIGRATION_ID).toList());
  }

  /** Returns the edges that are also in {@code other}. */
  WaitGraph intersectWith(WaitGraph other) {
    return new WaitGraph(edges.stream().filter(Set.copyOf(other.edges)::contains).toList());
  }

  /**
   * Returns whether {@code edge} is on a cycle in which its waiter has the highest id, or waits for
   * a migration. A drop is the victim only on a cycle of drops.
   */
  boolean isVictim(Edge edge) {
    if (edge.waiterId() == MIGRATION_ID) {
      return false;
    }
    Set<Long> droppingIds =
        edges.stream()
            .filter(other -> other.requestStartNanos() == DROP_REQUEST)
            .map(Edge::waiterId)
            .collect(Collectors.toSet());
    Comparator<Long> victimOrder =
        Comparator.<Long, Boolean>comparing(id -> id != MIGRATION_ID && !droppingIds.contains(id))
            .thenComparing(Comparator.naturalOrder());
    Map<Long, List<Edge>> edgesByWaiter =
        edges.stream().collect(Collectors.groupingBy(Edge::waiterId));
    Set<Long> reachedIds = new HashSet<>();
    Deque<Edge> pending = new ArrayDeque<>(edges.contains(edge) ? List.of(edge) : List.of());
    while (!pending.isEmpty()) {
      long blockerId = pending.remove().blockerId();
      if (blockerId == edge.waiterId()) {
        return true;
      } else if ((victimOrder.compare(blockerId, edge.waiterId()) < 0
              || edge.blockerId() == MIGRATION_ID)
          && reachedIds.add(blockerId)) {
        pending.addAll(edgesByWaiter.getOrDefault(blockerId, List.of()));
      }
    }
    return false;
  }
}
