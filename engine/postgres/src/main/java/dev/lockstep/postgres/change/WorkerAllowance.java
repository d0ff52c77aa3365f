package dev.lockstep.postgres.change;

/**
 * The level of bulk work that client write latency permits. An integral controller holds the
 * fraction of slow writes below 1%, which is the same as holding their 99th percentile below the
 * limit that defines a slow write. Not thread-safe.
 */
final class WorkerAllowance {
  /** Load that is unrelated to the change slows it down but never stops it. */
  private static final double MIN_LEVEL = 0.5;

  private static final double COPY_BYTES_PER_SECOND_PER_LEVEL = 20 << 20;

  /** The processors that index and verify what one level copies. */
  private static final double WORKERS_PER_LEVEL = 2.0 / 3;

  private static final double STREAMS_PER_LEVEL = 0.5;

  /**
   * Of the 1% of the table's writes that may be slow, this part is divided among the hosts by their
   * write rates.
   */
  private static final double PROPORTIONAL_SLOW_FRACTION = 0.003;

  /** This part is divided equally, which frees quiet hosts. The rest is left to the cutover. */
  private static final double EQUAL_SLOW_FRACTION = 0.002;

  /** The relative increase per interval without slow writes. */
  private static final double GAIN = 0.015;

  /** The increase at the start, and after a stall up to a fraction of the earlier level. */
  private static final double RECOVERY_GAIN = 0.05;

  private static final double RECOVERY_FRACTION = 0.7;

  /** Bounds the effect of one stall, which need not come from the change. */
  private static final double MAX_DECREASE = 0.3;

  /** An interval with fewer writes has a proportionally smaller effect. */
  private static final double FULL_WEIGHT_WRITE_COUNT = 100;

  private static final double MIN_WEIGHT = 0.1;

  private final int maxWorkerCount;
  private final double maxLevel;
  private double minLevel = MIN_LEVEL;
  private double level;
  private double recoveryLevel = Double.POSITIVE_INFINITY;
  private boolean decreasing;

  /** Creates an allowance at {@code initialFraction} of the maximum. */
  WorkerAllowance(int maxWorkerCount, double initialFraction) {
    this.maxWorkerCount = maxWorkerCount;
    this.maxLevel = maxWorkerCount / WORKERS_PER_LEVEL;
    this.level = Math.max(MIN_LEVEL, maxLevel * initialFraction);
  }

  /**
   * Adjusts the level to the writes of one sampling interval.
   *
   * @param meanWriteCount the writes of the same number of average shards in that interval
   */
  void recordInterval(WriteLatencyMonitor.Counts counts, double meanWriteCount) {
    double allowedCount =
        PROPORTIONAL_SLOW_FRACTION * counts.writeCount() + EQUAL_SLOW_FRACTION * meanWriteCount;
    double scale = Math.max(PROPORTIONAL_SLOW_FRACTION * FULL_WEIGHT_WRITE_COUNT, allowedCount);
    double error = Math.max(MIN_WEIGHT, allowedCount / scale) - counts.slowCount() / scale;
    if (error < 0 && !decreasing) {
      recoveryLevel = RECOVERY_FRACTION * level;
    }
    decreasing = error < 0;
    scaleLevel(
        1
            + (!decreasing && level < recoveryLevel
                ? RECOVERY_GAIN
                : Math.max(-MAX_DECREASE, GAIN * error)));
  }

  /** Raises the level after a sampling interval on a shard that has no client writes. */
  void recordIdleInterval() {
    scaleLevel(4);
  }

  /**
   * Keeps the level at or above the one that copies {@code bytesPerSecond}, up to half the maximum.
   */
  void setMinimumRate(double bytesPerSecond) {
    minLevel =
        Math.clamp(bytesPerSecond / COPY_BYTES_PER_SECOND_PER_LEVEL, MIN_LEVEL, maxLevel / 2);
  }

  boolean isMinimal() {
    return level < 2 * MIN_LEVEL;
  }

  /** Returns the number of processors for index builds and verification. */
  int getWorkerCount() {
    return Math.clamp(Math.round(level * WORKERS_PER_LEVEL), 1, maxWorkerCount);
  }

  /** Returns the number of copy chunks that run at once. */
  int getStreamCount() {
    return (int) Math.ceil(level * STREAMS_PER_LEVEL);
  }

  /** Returns the least time that copying {@code byteCount} bytes may take; 0 at the maximum. */
  long getCopyNanos(long byteCount) {
    return level >= maxLevel
        ? 0
        : (long) (byteCount * 1e9 / (level * COPY_BYTES_PER_SECOND_PER_LEVEL));
  }

  /** Returns how long to stay idle after a task that took {@code busyNanos}. */
  long getIdleNanos(long busyNanos) {
    return level >= 1 ? 0 : (long) (busyNanos * (1 / level - 1));
  }

  private void scaleLevel(double factor) {
    level = Math.clamp(level * factor, minLevel, maxLevel);
  }
}
