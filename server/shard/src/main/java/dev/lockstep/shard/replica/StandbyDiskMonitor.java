package dev.lockstep.shard.replica;

import dev.lockstep.core.failover.ReplicaProbe;
import dev.lockstep.core.failover.ReplicaStatus;
import dev.lockstep.core.model.ShardPlacement;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Reads the free disk space of a primary's standbys on demand. Thread-safe. */
final class StandbyDiskMonitor {
  private static final long REFRESH_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
  private static final long MAX_AGE_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long REPLY_TIMEOUT_MILLIS = 1_000;

  private final ReplicaEnvironment environment;
  private final ShardPlacement placement;
  private final Map<String, Long> freeBytes = new ConcurrentHashMap<>();

  // Guarded by this.
  private long refreshNanos = System.nanoTime() - MAX_AGE_NANOS;
  private CompletableFuture<?> requiredRefresh = CompletableFuture.allOf();

  StandbyDiskMonitor(ReplicaEnvironment environment, ShardPlacement placement) {
    this.environment = environment;
    this.placement = placement;
  }

  /**
   * Returns the free bytes of the nodes that answer. It waits only if the values are outdated, so
   * an unresponsive node does not delay a frequent caller.
   */
  Map<String, Long> readFreeBytes() {
    refreshIfDue().join();
    return Map.copyOf(freeBytes);
  }

  private synchronized CompletableFuture<?> refreshIfDue() {
    long ageNanos = System.nanoTime() - refreshNanos;
    if (ageNanos >= REFRESH_INTERVAL_NANOS) {
      refreshNanos += ageNanos;
      CompletableFuture<Boolean> refresh =
          CompletableFuture.allOf(
                  placement.listStandbys().stream()
                      .map(this::probeNode)
                      .toArray(CompletableFuture[]::new))
              .thenApply(_ -> true);
      if (ageNanos >= MAX_AGE_NANOS) {
        requiredRefresh =
            refresh.completeOnTimeout(false, REPLY_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
      }
    }
    return requiredRefresh;
  }

  private CompletableFuture<?> probeNode(String nodeName) {
    return environment
        .cluster()
        .probeNode(nodeName, ReplicaProbe.STATUS_ONLY)
        .thenApply(response -> response.findReplica(placement.shardId()).map(ReplicaStatus::disk))
        .exceptionally(_ -> Optional.empty())
        .thenAccept(
            reply ->
                reply.ifPresentOrElse(
                    disk -> freeBytes.put(nodeName, disk.freeBytes()),
                    () -> freeBytes.remove(nodeName)));
  }
}
