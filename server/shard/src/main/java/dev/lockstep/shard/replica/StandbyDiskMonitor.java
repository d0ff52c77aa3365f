package dev.lockstep.shard.replica;

import dev.lockstep.core.failover.ReplicaProbe;
import dev.lockstep.core.failover.ReplicaStatus;
import dev.lockstep.core.model.ShardPlacement;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Reads the free disk space of a primary's standbys, and has WAL reclaimed, on demand. Thread-safe.
 */
final class StandbyDiskMonitor {
  private static final long REFRESH_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
  private static final long MAX_AGE_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long REPLY_TIMEOUT_MILLIS = 1_000;

  private record ReclaimRequest(long nanos, CompletableFuture<Boolean> reply) {}

  private final ReplicaEnvironment environment;
  private final ShardPlacement placement;
  private final Map<String, Long> freeBytes = new ConcurrentHashMap<>();

  // Guarded by this.
  private final Map<String, ReclaimRequest> reclaimRequests = new HashMap<>();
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

  /** See {@link dev.lockstep.shard.primary.Replication#reclaimWal}. */
  synchronized boolean reclaimWal(long minFreeBytes) {
    Map<String, Long> freeBytesByNode = new HashMap<>(freeBytes);
    freeBytesByNode.put(environment.nodeName(), environment.server().getFreeDiskBytes());
    boolean reclaiming = false;
    for (Map.Entry<String, Long> node : freeBytesByNode.entrySet()) {
      reclaiming |= node.getValue() < minFreeBytes && requestReclaim(node.getKey());
    }
    return reclaiming;
  }

  /** Returns the latest reply of the node, or true before the first. */
  private boolean requestReclaim(String nodeName) {
    ReclaimRequest last = reclaimRequests.get(nodeName);
    long ageNanos = last == null ? MAX_AGE_NANOS : System.nanoTime() - last.nanos();
    if (ageNanos >= REFRESH_INTERVAL_NANOS) {
      reclaimRequests.put(
          nodeName,
          new ReclaimRequest(
              System.nanoTime(),
              environment
                  .cluster()
                  .reclaimWal(nodeName, placement.shardId())
                  .exceptionally(_ -> false)));
    }
    return last == null || ageNanos >= MAX_AGE_NANOS || last.reply().getNow(false);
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
