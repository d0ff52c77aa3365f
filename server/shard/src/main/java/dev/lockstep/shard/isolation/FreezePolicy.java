package dev.lockstep.shard.isolation;

import java.time.Duration;

/**
 * Decides when bulk work is frozen: while a probe's flush has been outstanding for longer than a
 * threshold. The threshold is a multiple of the disk's usual flush time. It rises while it freezes
 * the work for too much of the time, because the load can have another source. Not thread-safe.
 */
final class FreezePolicy {
  static final Duration MAX_FREEZE = Duration.ofMillis(200);

  /** Follows a freeze of the maximum length, so that a backend can release its locks. */
  private static final Duration MIN_THAW = Duration.ofMillis(20);

  private static final Duration MIN_THRESHOLD = Duration.ofMillis(4);
  private static final double THRESHOLD_TO_USUAL_RATIO = 3;
  private static final double MAX_FROZEN_FRACTION = 0.6;
  private static final Duration ADJUSTMENT_INTERVAL = Duration.ofMillis(250);
  private static final double ADJUSTMENT_FACTOR = 1.5;
  private static final Duration MIN_POLL_DELAY = Duration.ofMillis(1);
  private static final Duration MAX_POLL_DELAY = Duration.ofMillis(50);

  private double thresholdScale = 1;
  private boolean frozen;
  private long lastNanos;
  private long freezeStartNanos;
  private long thawEndNanos;
  private long intervalStartNanos;
  private long frozenNanos;

  FreezePolicy(long nowNanos) {
    lastNanos = nowNanos;
    thawEndNanos = nowNanos;
    intervalStartNanos = nowNanos;
  }

  /**
   * Returns whether the work is frozen until the next call.
   *
   * @param outstandingNanos the age of the outstanding flush, or 0
   */
  boolean pollFrozen(long nowNanos, long outstandingNanos, long usualNanos) {
    frozenNanos += frozen ? nowNanos - lastNanos : 0;
    lastNanos = nowNanos;
    long intervalNanos = nowNanos - intervalStartNanos;
    if (intervalNanos >= ADJUSTMENT_INTERVAL.toNanos()) {
      thresholdScale =
          frozenNanos > MAX_FROZEN_FRACTION * intervalNanos
              ? thresholdScale * ADJUSTMENT_FACTOR
              : Math.max(1, thresholdScale / Math.sqrt(ADJUSTMENT_FACTOR));
      intervalStartNanos = nowNanos;
      frozenNanos = 0;
    }
    return updateFrozen(nowNanos, outstandingNanos > computeThresholdNanos(usualNanos));
  }

  /**
   * Replaces {@link #pollFrozen} while the work is suspended: it runs only to release its locks.
   */
  boolean pollSuspended(long nowNanos) {
    lastNanos = nowNanos;
    return updateFrozen(nowNanos, true);
  }

  private boolean updateFrozen(long nowNanos, boolean requested) {
    if (!frozen) {
      freezeStartNanos = nowNanos;
    } else if (nowNanos - freezeStartNanos >= MAX_FREEZE.toNanos()) {
      thawEndNanos = nowNanos + MIN_THAW.toNanos();
    }
    frozen = requested && nowNanos - thawEndNanos >= 0;
    return frozen;
  }

  /**
   * Returns the delay until {@link #pollFrozen} is due: until the outstanding or next flush reaches
   * the threshold.
   *
   * @param startNanos the start of the outstanding flush, or else the earliest start of the next
   */
  long computePollDelayNanos(long nowNanos, long startNanos, long usualNanos) {
    long delayNanos = frozen ? 0 : startNanos - nowNanos + computeThresholdNanos(usualNanos);
    return Math.clamp(delayNanos, MIN_POLL_DELAY.toNanos(), MAX_POLL_DELAY.toNanos());
  }

  private long computeThresholdNanos(long usualNanos) {
    return (long)
        (thresholdScale
            * Math.max((double) MIN_THRESHOLD.toNanos(), THRESHOLD_TO_USUAL_RATIO * usualNanos));
  }
}
