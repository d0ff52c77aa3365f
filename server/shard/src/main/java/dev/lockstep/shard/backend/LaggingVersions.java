package dev.lockstep.shard.backend;

import dev.lockstep.wire.link.Versions;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The versions for which a statement has recently waited in vain. Thread-safe. */
final class LaggingVersions {
  /** Above the gateways' delay between two attempts. */
  private static final Duration RETENTION = Duration.ofSeconds(2);

  private final Map<Versions, Long> refusalNanos = new ConcurrentHashMap<>();

  void recordRefusal(Versions versions) {
    refusalNanos.put(versions, System.nanoTime());
  }

  boolean containsVersions(Versions versions) {
    if (refusalNanos.isEmpty()) {
      return false;
    }
    long nowNanos = System.nanoTime();
    refusalNanos.values().removeIf(nanos -> nowNanos - nanos > RETENTION.toNanos());
    return refusalNanos.containsKey(versions);
  }
}
