package dev.lockstep.shard.primary;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/** A primary's view of its standbys. Thread-safe. */
public interface Replication {
  /**
   * Returns whether a row write that started after this call replicated within {@code timeout}.
   * True proves that every earlier local commit is durable on a majority, and that no successor had
   * been promoted when the call started. Concurrent calls share one write.
   */
  boolean confirmReplication(Duration timeout);

  /**
   * Returns the WAL bytes that the most advanced standby has not flushed: 0 for an unreplicated
   * shard, {@link Long#MAX_VALUE} if no standby is streaming. Runs one local query.
   */
  long getStandbyLagBytes();

  /** Returns the name of the primary's node, unless the server is external. */
  default Optional<String> findNodeName() {
    return Optional.empty();
  }

  /** Makes this primary resign. It has no effect on an external server. */
  default void requestFailover(String reason) {}

  /** Returns the free disk space of each standby whose node answers, by node name. */
  default Map<String, Long> readStandbyFreeBytes() {
    return Map.of();
  }

  /**
   * Asks the shard's nodes with less than {@code minFreeBytes} to shrink their WAL, without
   * waiting. Returns whether one may yet free some. It has no effect on an external server.
   */
  default boolean reclaimWal(long minFreeBytes) {
    return false;
  }
}
