package dev.lockstep.shard.control;

import java.time.Duration;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Makes the sources of one vote attempt close their gates together, because the writers of each
 * wait for the last vote. No promise depends on it. Thread-safe.
 */
final class HandoffBarrier {
  /** The longest time for which one source waits for another. */
  static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final Set<Integer> arrivedShardIds = ConcurrentHashMap.newKeySet();
  private final CountDownLatch release = new CountDownLatch(1);

  /** Returns false if {@link #TIMEOUT} precedes {@link #releaseSources}. */
  boolean arriveAndAwait(int shardId) throws InterruptedException {
    arrivedShardIds.add(shardId);
    return release.await(TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
  }

  boolean haveArrived(Collection<Integer> shardIds) {
    return arrivedShardIds.containsAll(shardIds);
  }

  void releaseSources() {
    release.countDown();
  }
}
