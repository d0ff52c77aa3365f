package dev.lockstep.shard.control;

import dev.lockstep.core.metadata.ShardView;
import dev.lockstep.core.model.ProtocolTimeouts;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A linearizable read of the metadata, which is a serving lease from the time it was sent. */
record LeasedView(ShardView view, List<String> requestedChangeIds, long sentNanos) {
  private static final long LEASE_NANOS =
      TimeUnit.MILLISECONDS.toNanos(ProtocolTimeouts.SERVING_LEASE_MILLIS);

  boolean isValid() {
    return System.nanoTime() - sentNanos < LEASE_NANOS;
  }
}
