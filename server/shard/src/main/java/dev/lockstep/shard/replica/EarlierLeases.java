package dev.lockstep.shard.replica;

import dev.lockstep.core.failover.ReplicaProbe;
import dev.lockstep.core.model.ProtocolTimeouts;
import dev.lockstep.core.model.ShardPlacement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Determines when no primary of an earlier term holds a serving lease. Not thread-safe. */
final class EarlierLeases {
  private static final long EXPIRY_NANOS =
      TimeUnit.MILLISECONDS.toNanos(ProtocolTimeouts.SERVING_LEASE_EXPIRY_MILLIS);

  private final ClusterAccess cluster;
  private final ShardPlacement placement;
  private final long termObservedNanos;
  private final CompletableFuture<Long> lastRenewalNanos;
  private final Map<String, CompletableFuture<Boolean>> releases = new HashMap<>();

  /** {@code termObservedNanos} is a time at which the term of {@code placement} had begun. */
  EarlierLeases(ClusterAccess cluster, ShardPlacement placement, long termObservedNanos) {
    this.cluster = cluster;
    this.placement = placement;
    this.termObservedNanos = termObservedNanos;
    this.lastRenewalNanos =
        cluster
            .readLeaseAge(placement.shardId())
            .thenApply(Duration::toNanos)
            .thenApply(ageNanos -> System.nanoTime() - ageNanos)
            .exceptionally(_ -> termObservedNanos);
  }

  /** Returns whether the leases have expired, or every other replica has left the earlier terms. */
  boolean haveEnded() {
    long renewalNanos = lastRenewalNanos.getNow(termObservedNanos);
    long nowNanos = System.nanoTime();
    if (Math.max(nowNanos - renewalNanos, nowNanos - termObservedNanos) >= EXPIRY_NANOS) {
      return true;
    }
    for (String nodeName : placement.listStandbys()) {
      CompletableFuture<Boolean> release = releases.get(nodeName);
      if (release == null || !release.getNow(true)) {
        releases.put(nodeName, checkLeaseReleased(nodeName));
      }
    }
    return releases.values().stream().allMatch(release -> release.getNow(false));
  }

  /** A node without data may be the replacement of a host that still runs, so it proves nothing. */
  private CompletableFuture<Boolean> checkLeaseReleased(String nodeName) {
    return cluster
        .probeNode(nodeName, new ReplicaProbe(List.of(placement), List.of()))
        .thenApply(
            response ->
                response
                    .findReplica(placement.shardId())
                    .filter(status -> status.hasData() && status.term() >= placement.term())
                    .isPresent())
        .exceptionally(_ -> false);
  }
}
