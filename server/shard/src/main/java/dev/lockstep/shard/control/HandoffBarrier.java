package dev.lockstep.shard.control;

import static java.util.Objects.requireNonNull;

import dev.lockstep.client.MoveMethods.HandoffSource;
import dev.lockstep.client.MoveMethods.HandoffStage;
import java.time.Duration;
import java.util.Collection;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Where the other sources of one vote attempt wait for its {@link HandoffSequence}. Thread-safe.
 */
final class HandoffBarrier {
  /** The longest wait of one call. */
  static final Duration TIMEOUT = Duration.ofMillis(500);

  private record Arrival(HandoffStage stage, HandoffSource source) {}

  private final Set<Arrival> arrivals = ConcurrentHashMap.newKeySet();
  private final Map<HandoffStage, CountDownLatch> releases = new EnumMap<>(HandoffStage.class);

  HandoffBarrier() {
    for (HandoffStage stage : HandoffStage.values()) {
      releases.put(stage, new CountDownLatch(1));
    }
  }

  /** Returns false if {@link #TIMEOUT} precedes {@link #releaseStage}. */
  boolean arriveAndAwait(HandoffStage stage, HandoffSource source) throws InterruptedException {
    arrivals.add(new Arrival(stage, source));
    return requireNonNull(releases.get(stage)).await(TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
  }

  boolean haveArrived(HandoffStage stage, Collection<HandoffSource> sources) {
    return sources.stream().allMatch(source -> arrivals.contains(new Arrival(stage, source)));
  }

  void releaseStage(HandoffStage stage) {
    requireNonNull(releases.get(stage)).countDown();
  }
}
