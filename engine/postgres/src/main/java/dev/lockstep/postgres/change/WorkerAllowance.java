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

  /** The rest of the 1% is left to Prepare and Swap. */
  private static final double TARGET_SLOW_FRACTION = 0.007;

  /** The relative increase per interval without slow writes. */
  private static final double GAIN = 0.015;

  private static final double INITIAL_GAIN = 0.05;

  /** Bounds the effect of one stall, which need not come from the change. */
  private static final double MAX_DECREASE = 0.3;

  /** An interval with fewer writes has a proportionally smaller effect. */
  private static final double FULL_WEIGHT_WRITE_COUNT = 100;

  private static final double MIN_WEIGHT = 0.1;

  private final int maxWorkerCount;
  private final double maxLevel;
  private double minLevel = MIN_LEVEL;
  private double level;
  private boolean hasDecreased;

  /** Creates an allowance at {@code initialFraction} of the maximum. */
  WorkerAllowance(int maxWorkerCount, double initialFraction) {
    this.maxWorkerCount = maxWorkerCount;
    this.maxLevel = maxWorkerCount / WORKERS_PER_LEVEL;
    this.level = Math.max(MIN_LEVEL, maxLevel * initialFraction);
  }

  /** Adjusts the level to the writes of one sampling interval. */
  void recordInterval(WriteLatencyMonitor.Counts counts) {
    double sampleSize = Math.max(FULL_WEIGHT_WRITE_COUNT, (double) counts.writeCount());
    double weight = Math.max(MIN_WEIGHT, counts.writeCount() / sampleSize);
    double error = weight - counts.slowCount() / sampleSize / TARGET_SLOW_FRACTION;
    hasDecreased |= error < 0;
    scaleLevel(1 + (hasDecreased ? Math.max(-MAX_DECREASE, GAIN * error) : INITIAL_GAIN));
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
