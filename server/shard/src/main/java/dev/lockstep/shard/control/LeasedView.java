package dev.lockstep.shard.control;

import dev.lockstep.core.metadata.ShardView;
import dev.lockstep.core.model.ProtocolTimeouts;
import java.time.Duration;
import java.util.List;

/** A linearizable read of the metadata, which is a serving lease from the time it was sent. */
record LeasedView(ShardView view, List<String> requestedChangeIds, long sentNanos) {
  private static final Duration LEASE_DURATION =
      Duration.ofMillis(ProtocolTimeouts.SERVING_LEASE_MILLIS);

  boolean isValid() {
    return isYoungerThan(LEASE_DURATION);
  }

  boolean isYoungerThan(Duration age) {
    return System.nanoTime() - sentNanos < age.toNanos();
  }
}
