package dev.lockstep.postgres.change;

/**
 * The number of workers that bulk work may use, adjusted by additive increase and multiplicative
 * decrease so that client write latency stays near its value before the change. A value below 1 is
 * the duty cycle of a single worker. Not thread-safe.
 */
final class WorkerAllowance {
  /** Load that is unrelated to the change slows it down but never stops it. */
  static final double MINIMUM = 0.5;

  /** About the rate at which one worker indexes and verifies what was copied. */
  private static final double COPY_BYTES_PER_SECOND_PER_WORKER = 20 << 20;

  private static final double TOLERATED_LATENCY_RATIO = 1.5;
  private static final long MIN_LATENCY_LIMIT_MICROS = 2_000;
  private static final long LATENCY_LIMIT_WITHOUT_BASELINE_MICROS = 20_000;

  private final int maxWorkerCount;
  private final long latencyLimitMicros;
  private double value;

  /** Creates an allowance; {@code baselineP99Micros} is 0 if there were too few writes. */
  WorkerAllowance(int maxWorkerCount, long baselineP99Micros) {
    this.maxWorkerCount = maxWorkerCount;
    this.latencyLimitMicros =
        baselineP99Micros == 0
            ? LATENCY_LIMIT_WITHOUT_BASELINE_MICROS
            : Math.max(
                MIN_LATENCY_LIMIT_MICROS, (long) (baselineP99Micros * TOLERATED_LATENCY_RATIO));
    this.value = baselineP99Micros == 0 ? maxWorkerCount : Math.max(1, maxWorkerCount / 3.0);
  }

  /** Adjusts the allowance to the write latency of the last interval; 0 means too few writes. */
  void recordLatency(long p99Micros) {
    value =
        p99Micros > latencyLimitMicros
            ? Math.max(MINIMUM, value * 0.85)
            : Math.min(maxWorkerCount, value + (p99Micros == 0 ? value : 0.25));
  }

  int getWorkerCount() {
    return (int) Math.max(1, Math.round(value));
  }

  /**
   * Returns the time that copying {@code byteCount} bytes may take at least; 0 at the full
   * allowance.
   */
  long getCopyNanos(long byteCount) {
    return value >= maxWorkerCount
        ? 0
        : (long) (byteCount * 1e9 / (value * COPY_BYTES_PER_SECOND_PER_WORKER));
  }

  /** Returns how long to stay idle after a task that took {@code busyNanos}. */
  long getIdleNanos(long busyNanos) {
    return value >= 1 ? 0 : (long) (busyNanos * (1 / value - 1));
  }
}
