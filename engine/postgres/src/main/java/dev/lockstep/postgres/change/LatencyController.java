package dev.lockstep.postgres.change;

import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.LatencyBudget;
import java.time.Duration;
import java.util.Map;

/**
 * Feeds client write latency into a {@link WorkerAllowance}, and maintains the baseline against
 * which a write counts as slow. Not thread-safe.
 *
 * <p>Traffic varies during a change of several hours. If the allowance stays minimal, bulk work is
 * suspended briefly and the baseline is measured again.
 */
final class LatencyController {
  static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);

  private static final long MIN_LIMIT_MICROS = 2_000;
  private static final long DEFAULT_BASELINE_MICROS = 10_000;

  /** Under an operator's rate limit, only overload slows the change further. */
  private static final long OVERLOAD_LIMIT_MICROS = 250_000;

  /** A higher latency without bulk work is a backlog, which more bulk work would prolong. */
  private static final long MAX_RAISED_BASELINE_MICROS = 50_000;

  private static final Duration IDLE_TIME = Duration.ofSeconds(1);
  private static final Duration MAX_MINIMAL_TIME = Duration.ofSeconds(15);
  private static final Duration MEASUREMENT_TIME = Duration.ofSeconds(2);

  private final WriteLatencyMonitor monitor;
  private final WriteLatencyMonitor.Cursor cursor = new WriteLatencyMonitor.Cursor();
  private final WorkerAllowance allowance;
  private long baselineMicros;
  private boolean baselineRaised;
  private boolean hasSample;
  private Duration idleTime;
  private Duration minimalTime = Duration.ZERO;
  private Duration suspendedTime = Duration.ZERO;

  LatencyController(WriteLatencyMonitor monitor, int maxWorkerCount) {
    long measuredMicros = monitor.getBaselineP99Micros();
    this.monitor = monitor;

    this.baselineMicros = measuredMicros == 0 ? DEFAULT_BASELINE_MICROS : measuredMicros;
    this.idleTime = measuredMicros == 0 ? IDLE_TIME : Duration.ZERO;
    // A new primary has no baseline, and its clients are about to send their backlog.
    this.allowance = new WorkerAllowance(maxWorkerCount, measuredMicros == 0 ? 0.25 : 0.5);
  }

  WorkerAllowance getAllowance() {
    return allowance;
  }

  /** Returns whether no bulk task may start, because the baseline is being measured. */
  boolean isMeasuringBaseline() {
    return minimalTime.compareTo(MAX_MINIMAL_TIME) >= 0;
  }

  /**
   * Takes one sample.
   *
   * @param elapsed the time since the previous sample
   * @param hostWrites see {@link ShardEnvironment#pollHostWrites}
   * @param hasRunningTask whether an index build or a verification is running
   */
  void recordSample(
      Duration elapsed,
      Map<Integer, long[]> hostWrites,
      ChangeControls controls,
      boolean hasRunningTask) {
    LatencyBudget budget = controls.latencyBudget();
    WriteLatencyMonitor.Counts counts = cursor.countNewWrites(hostWrites, getLimitMicros(controls));
    if (!hasSample) {
      // The first totals only position the cursor.
      hasSample = true;
      elapsed = Duration.ZERO;
    }
    idleTime = counts.writeCount() == 0 ? idleTime.plus(elapsed) : Duration.ZERO;
    if (idleTime.compareTo(IDLE_TIME) >= 0) {
      allowance.recordIdleInterval();
      minimalTime = Duration.ZERO;
    } else if (isMeasuringBaseline()) {
      continueMeasurement(elapsed, hasRunningTask);
    } else {
      allowance.recordInterval(
          counts,
          budget == null
              ? 0
              : budget.meanWritesPerSecond() * hostWrites.size() * elapsed.toMillis() / 1e3);
      minimalTime = allowance.isMinimal() ? minimalTime.plus(elapsed) : Duration.ZERO;
      if (baselineRaised) {
        lowerBaseline();
      }
    }
  }

  private long getLimitMicros(ChangeControls controls) {
    LatencyBudget budget = controls.latencyBudget();
    if (budget != null && budget.explicit()) {
      return budget.limitMicros();
    }
    long floorMicros = controls.maxRowsPerSecond() == 0 ? MIN_LIMIT_MICROS : OVERLOAD_LIMIT_MICROS;
    return Math.max(
        Math.max(floorMicros, budget == null ? 0 : budget.limitMicros()),
        LatencyBudget.TOLERATED_RATIO * baselineMicros);
  }

  private void continueMeasurement(Duration elapsed, boolean hasRunningTask) {
    suspendedTime = hasRunningTask ? Duration.ZERO : suspendedTime.plus(elapsed);
    if (suspendedTime.compareTo(MEASUREMENT_TIME) > 0) {
      long measuredMicros =
          Math.min(MAX_RAISED_BASELINE_MICROS, monitor.getP99Micros(MEASUREMENT_TIME));
      baselineRaised |= measuredMicros > baselineMicros;
      baselineMicros = Math.max(baselineMicros, measuredMicros);
      minimalTime = Duration.ZERO;
      suspendedTime = Duration.ZERO;
    }
  }

  /** The latency during bulk work is an upper bound of the latency without it. */
  private void lowerBaseline() {
    long currentMicros = monitor.getP99Micros(MAX_MINIMAL_TIME);
    if (currentMicros > 0) {
      baselineMicros = Math.min(baselineMicros, currentMicros);
    }
  }
}
