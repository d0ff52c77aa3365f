package dev.lockstep.metadata;

import dev.lockstep.core.metadata.Query;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Records when each shard last asked this replica for a serving lease. A lease starts before its
 * query arrives, and a query that arrives after a new term has begun grants none for the old term.
 * So the arrival times bound the leases of a deposed primary. Thread-safe.
 */
final class ServingLeaseTracker {
  /** An earlier process may have granted leases until this time. */
  private final long startNanos = System.nanoTime();

  private final Map<Integer, Long> arrivalNanos = new ConcurrentHashMap<>();

  /** Must be called before {@code query} is evaluated. */
  void recordArrival(Query<?> query) {
    if (query instanceof Query.GetShardView view && view.grantsServingLease()) {
      arrivalNanos.compute(view.shardId(), (_, _) -> System.nanoTime());
    }
  }

  long getLeaseAgeMillis(int shardId) {
    long nowNanos = System.nanoTime();
    return TimeUnit.NANOSECONDS.toMillis(nowNanos - arrivalNanos.getOrDefault(shardId, startNanos));
  }
}
