package dev.lockstep.core.failover;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a node does about the findings of the {@link SlowHostDetector}. After a handover it is
 * quarantined: it receives no primary until it has passed consecutive capacity tests, because a
 * slow host without a primary looks healthy. The node keeps this state, so it outlives a
 * coordinator. Times are monotonic milliseconds. Thread-safe.
 */
public final class SlowHostState {
  /** A request of the coordinator ends after this time, unless a probe repeats it. */
  private static final long REQUEST_LIFETIME_MILLIS = 2_000;

  private static final long TEST_INTERVAL_MILLIS = 10_000;
  private static final int MIN_PASS_COUNT = 3;
  private static final int MAX_PASS_COUNT = 360;

  /** A host that is slow again within this time must pass twice as many tests. */
  private static final long RELAPSE_MILLIS = 3_600_000;

  private @Nullable Slowness requested;
  private @Nullable Slowness quarantine;
  private long requestEndMillis = Long.MIN_VALUE;
  private long measurementEndMillis = Long.MIN_VALUE;
  private long relapseEndMillis = Long.MIN_VALUE;
  private long nextTestMillis;
  private int requiredPassCount;
  private int passCount;

  public synchronized void recordProbe(ReplicaProbe probe, long nowMillis) {
    if (probe.measuresLoad()) {
      measurementEndMillis = nowMillis + REQUEST_LIFETIME_MILLIS;
    }
    Slowness slowness = probe.slowness();
    if (slowness == null) {
      return;
    }
    requested = slowness;
    requestEndMillis = nowMillis + REQUEST_LIFETIME_MILLIS;
    if (slowness.handsOver() && quarantine == null) {
      quarantine = slowness;
      passCount = 0;
      requiredPassCount =
          nowMillis < relapseEndMillis
              ? Math.min(MAX_PASS_COUNT, 2 * requiredPassCount)
              : MIN_PASS_COUNT;
      nextTestMillis = nowMillis + TEST_INTERVAL_MILLIS;
    }
  }

  public synchronized boolean measuresLoad(long nowMillis) {
    return nowMillis < measurementEndMillis;
  }

  public synchronized boolean suspendsBulkWork(long nowMillis) {
    return nowMillis < requestEndMillis;
  }

  public synchronized Optional<Slowness> findSlowness(long nowMillis) {
    return Optional.ofNullable(
        quarantine == null && suspendsBulkWork(nowMillis) ? requested : quarantine);
  }

  /** Returns the resource whose capacity must be tested now. */
  public synchronized Optional<Slowness.Resource> findDueTest(long nowMillis) {
    return Optional.ofNullable(nowMillis < nextTestMillis ? null : quarantine)
        .map(Slowness::resource);
  }

  /** Records that {@code threadCount} busy threads received {@code cores} processors. */
  public synchronized void recordProcessorTest(double cores, int threadCount, long nowMillis) {
    double usedCores = quarantine == null ? 0 : quarantine.usedCores();
    recordTest(cores >= Math.min(2 * usedCores + 0.5, 0.6 * threadCount), nowMillis);
  }

  public synchronized void recordDiskTest(double bytesPerSecond, long nowMillis) {
    recordTest(bytesPerSecond >= HostLoad.MIN_HEALTHY_BYTES_PER_SECOND, nowMillis);
  }

  private void recordTest(boolean passed, long nowMillis) {
    nextTestMillis = nowMillis + TEST_INTERVAL_MILLIS;
    passCount = passed ? passCount + 1 : 0;
    if (passCount >= requiredPassCount) {
      quarantine = null;
      relapseEndMillis = nowMillis + RELAPSE_MILLIS;
    }
  }
}
