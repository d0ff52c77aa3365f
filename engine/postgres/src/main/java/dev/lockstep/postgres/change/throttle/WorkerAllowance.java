package dev.lockstep.postgres.change.throttle;

/**
 * The level of bulk work that client write latency permits. An integral controller holds the
 * fraction of slow writes below 1%, which is the same as holding their 99th percentile below the
 * limit that defines a slow write. Not thread-safe.
 */
final class WorkerAllowance {
  /** Load that is unrelated to the change slows it down but never stops it. */
  private static final double MIN_LEVEL = 0.5;

  /** At this level per processor, the host is saturated and the copy rate is no longer limited. */
  private static final double MAX_LEVEL_PER_WORKER = 1.5;

  /** The rate of {@link HostScheduler#MAX_STREAM_COUNT} streams. */
  private static final double MAX_LEVEL = 12;

  /**
   * A running index build cannot slow down, so a busy host starts with an eighth of its workers.
   */
  private static final double MIN_INITIAL_LEVEL_PER_WORKER = 1.0 / 8;

  /** The relative increase per interval without slow writes. */
  private static final double GAIN = 0.015;

  /** The increase at the start, and after a stall up to a fraction of the earlier level. */
  private static final double RECOVERY_GAIN = 0.05;

  private static final double RECOVERY_FRACTION = 0.7;

  /** Bounds the effect of one stall, which need not come from the change. */
  private static final double MAX_DECREASE = 0.3;

  /**
   * A disk's backlog delays writes for seconds after its cause has ended. The level therefore stays
   * at this fraction of a peak that halves in {@link #PEAK_HALF_LIFE_INTERVALS}.
   */
  private static final double MIN_PEAK_FRACTION = 0.5;

  private static final double PEAK_HALF_LIFE_INTERVALS = 15;

  /** An interval that allows fewer slow writes has a proportionally smaller effect. */
  private static final double FULL_WEIGHT_ALLOWED_COUNT = 0.3;

  private static final double MIN_WEIGHT = 0.1;

  private final double maxLevel;
  private double minLevel = MIN_LEVEL;
  private double level;
  private double peakLevel;
  private double recoveryLevel = Double.POSITIVE_INFINITY;
  private boolean decreasing;

  /** Creates an allowance at {@code initialFraction} of the maximum. */
  WorkerAllowance(int maxWorkerCount, double initialFraction) {
    this.maxLevel = Math.min(MAX_LEVEL, maxWorkerCount * MAX_LEVEL_PER_WORKER);
    this.level =
        Math.clamp(
            maxLevel * initialFraction,
            Math.max(1, maxWorkerCount * MIN_INITIAL_LEVEL_PER_WORKER),
            maxLevel);
  }

  /** Adjusts the level to the writes of {@code intervalCount} sampling intervals. */
  void recordInterval(double slowCount, double allowedCount, double intervalCount) {
    updatePeak(intervalCount);
    double scale = Math.max(FULL_WEIGHT_ALLOWED_COUNT, allowedCount);
    double error = Math.max(MIN_WEIGHT, allowedCount / scale) - slowCount / scale;
    if (error < 0) {
      decreaseLevel(Math.min(MAX_DECREASE, -GAIN * error * intervalCount));
    } else {
      decreasing = false;
      scaleLevel(1 + intervalCount * (level < recoveryLevel ? RECOVERY_GAIN : GAIN * error));
    }
  }

  /** Lowers the level after an interval in which writes waited far longer than their limit. */
  void recordStall(double intervalCount) {
    updatePeak(intervalCount);
    decreaseLevel(MAX_DECREASE);
  }

  private void updatePeak(double intervalCount) {
    peakLevel =
        Math.max(level, peakLevel * Math.pow(0.5, intervalCount / PEAK_HALF_LIFE_INTERVALS));
  }

  private void decreaseLevel(double fraction) {
    if (!decreasing) {
      recoveryLevel = RECOVERY_FRACTION * peakLevel;
    }
    decreasing = true;
    scaleLevel(1 - fraction);
  }

  /** Raises the level after a sampling interval on a host that has no client writes. */
  void recordIdleInterval() {
    scaleLevel(4);
  }

  /**
   * Keeps the level at or above the one that copies {@code bytesPerSecond}, up to half the maximum.
   */
  void setMinimumRate(double bytesPerSecond) {
    minLevel =
        Math.clamp(
            bytesPerSecond / BulkGrant.COPY_BYTES_PER_SECOND_PER_LEVEL, MIN_LEVEL, maxLevel / 2);
  }

  boolean isMinimal() {
    return level < 2 * MIN_LEVEL;
  }

  BulkGrant getGrant() {
    return level >= maxLevel ? BulkGrant.UNLIMITED : new BulkGrant(level);
  }

  private void scaleLevel(double factor) {
    level = Math.clamp(Math.max(level * factor, MIN_PEAK_FRACTION * peakLevel), minLevel, maxLevel);
  }
}
