package dev.lockstep.postgres.change.throttle;

import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.LatencyBudget;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Feeds the write latency of one host's primaries into a {@link WorkerAllowance}, and maintains the
 * baseline against which a write counts as slow. Not thread-safe.
 *
 * <p>Traffic varies during a change of several hours. If the allowance stays minimal, bulk work is
 * suspended briefly and the baseline is measured again.
 */
public final class LatencyController {
  public static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);

  /** Even the least bulk work raises p99 above 10 ms, so a lower default only prolongs a change. */
  private static final long MIN_LIMIT_MICROS = 16_000;

  private static final long DEFAULT_BASELINE_MICROS = 10_000;

  /** Under an operator's rate limit, only overload slows the change further. */
  private static final long OVERLOAD_LIMIT_MICROS = 250_000;

  /** A higher latency without bulk work is a backlog, which more bulk work would prolong. */
  private static final long MAX_RAISED_BASELINE_MICROS = 50_000;

  private static final Duration IDLE_TIME = Duration.ofSeconds(1);
  private static final Duration MAX_MINIMAL_TIME = Duration.ofSeconds(15);
  private static final Duration MEASUREMENT_TIME = Duration.ofSeconds(2);

  /**
   * Of the 1% of the table's writes that may be slow, this part is divided among the hosts by their
   * write rates.
   */
  private static final double PROPORTIONAL_SLOW_FRACTION = 0.003;

  /** This part is divided equally, which frees quiet hosts. The rest is left to the cutover. */
  private static final double EQUAL_SLOW_FRACTION = 0.002;

  /**
   * Without an explicit limit, the whole table may have this many slow writes per second. That is
   * the allowance of 2,000 writes/s, so less traffic never makes a change slower.
   */
  private static final double MIN_SLOW_WRITES_PER_SECOND = 10;

  /** Longer writes have only the proportional allowance, however quiet their host is. */
  private static final long STALL_MICROS = 125_000;

  /** The fraction of a host's writes that unlimited bulk work is assumed to make slow. */
  private static final double UNLIMITED_SLOW_FRACTION = 0.2;

  private static final double MAX_INTERVALS_PER_SAMPLE = 10;

  private final Map<Integer, WriteLatencyMonitor> monitors;
  private final int shardCount;
  private final WriteLatencyMonitor.Cursor cursor = new WriteLatencyMonitor.Cursor();
  private final WorkerAllowance allowance;
  private long baselineMicros;
  private boolean baselineRaised;
  private double writesPerSecond;
  private Duration idleTime;
  private Duration minimalTime = Duration.ZERO;
  private Duration suspendedTime = Duration.ZERO;

  /** Creates a controller; {@code monitors}, by shard id, changes as primaries start and stop. */
  LatencyController(
      Map<Integer, WriteLatencyMonitor> monitors,
      int maxWorkerCount,
      int shardCount,
      ChangeControls controls) {
    this.monitors = monitors;
    this.shardCount = shardCount;
    NavigableMap<Long, Double> rates = sumRates(WriteLatencyMonitor::getBaselineRates);
    this.writesPerSecond = rates.values().stream().mapToDouble(Double::doubleValue).sum();
    this.baselineMicros =
        rates.isEmpty() ? DEFAULT_BASELINE_MICROS : LatencyBudget.computeP99Micros(rates);
    this.idleTime = rates.isEmpty() ? IDLE_TIME : Duration.ZERO;
    // A new primary has no baseline, and its clients are about to send their backlog.
    double initialFraction =
        rates.isEmpty()
            ? 0.25
            : computeAllowedCount(writesPerSecond, 1, controls)
                / (writesPerSecond * UNLIMITED_SLOW_FRACTION);
    // A host with only standbys has no clients.
    this.allowance = new WorkerAllowance(maxWorkerCount, monitors.isEmpty() ? 1 : initialFraction);
    cursor.readNewWrites(monitors);
  }

  BulkGrant getGrant() {
    return isMeasuringBaseline() ? BulkGrant.SUSPENDED : allowance.getGrant();
  }

  double getWritesPerSecond() {
    return writesPerSecond;
  }

  /** See {@link WorkerAllowance#setMinimumRate}. */
  void setMinimumRate(double bytesPerSecond) {
    allowance.setMinimumRate(bytesPerSecond);
  }

  /** Returns whether no bulk task may start, because the baseline is being measured. */
  private boolean isMeasuringBaseline() {
    return minimalTime.compareTo(MAX_MINIMAL_TIME) >= 0;
  }

  /**
   * Takes one sample.
   *
   * @param elapsed the time since the previous sample
   * @param hasRunningTask whether an index build or a verification is running
   */
  void recordSample(Duration elapsed, ChangeControls controls, boolean hasRunningTask) {
    WriteLatencyMonitor.Histogram writes = cursor.readNewWrites(monitors);
    double writeCount = writes.countAbove(0);
    writesPerSecond = writeCount * 1e9 / elapsed.toNanos();
    idleTime = writeCount == 0 ? idleTime.plus(elapsed) : Duration.ZERO;
    if (idleTime.compareTo(IDLE_TIME) >= 0) {
      allowance.recordIdleInterval();
      minimalTime = Duration.ZERO;
    } else if (isMeasuringBaseline()) {
      continueMeasurement(elapsed, hasRunningTask);
    } else {
      adjustLevel(writes, elapsed, controls);
      minimalTime = allowance.isMinimal() ? minimalTime.plus(elapsed) : Duration.ZERO;
      if (baselineRaised) {
        lowerBaseline();
      }
    }
  }

  private void adjustLevel(
      WriteLatencyMonitor.Histogram writes, Duration elapsed, ChangeControls controls) {
    long limitMicros = getLimitMicros(controls);
    double intervalCount =
        Math.min(MAX_INTERVALS_PER_SAMPLE, (double) elapsed.toNanos() / SAMPLE_INTERVAL.toNanos());
    double writeCount = writes.countAbove(0);
    if (writes.countAbove(Math.max(STALL_MICROS, limitMicros))
        > PROPORTIONAL_SLOW_FRACTION * writeCount) {
      allowance.recordStall(intervalCount);
    } else {
      allowance.recordInterval(
          writes.countAbove(limitMicros),
          computeAllowedCount(writeCount, elapsed.toNanos() / 1e9, controls),
          intervalCount);
    }
  }

  /** Returns how many of the host's {@code writeCount} writes in {@code seconds} may be slow. */
  private double computeAllowedCount(double writeCount, double seconds, ChangeControls controls) {
    LatencyBudget budget = controls.latencyBudget();
    double shardSeconds = monitors.size() * seconds;
    double allowedCount =
        PROPORTIONAL_SLOW_FRACTION * writeCount
            + (budget == null
                ? 0
                : EQUAL_SLOW_FRACTION * budget.meanWritesPerSecond() * shardSeconds);
    return budget != null && budget.explicit()
        ? allowedCount
        : Math.max(allowedCount, MIN_SLOW_WRITES_PER_SECOND / shardCount * shardSeconds);
  }

  private NavigableMap<Long, Double> sumRates(
      Function<WriteLatencyMonitor, Map<Long, Double>> getRates) {
    return monitors.values().stream()
        .flatMap(monitor -> getRates.apply(monitor).entrySet().stream())
        .collect(
            Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Double::sum, TreeMap::new));
  }

  private long getP99Micros(Duration window) {
    return LatencyBudget.computeP99Micros(sumRates(monitor -> monitor.getRates(window)));
  }

  /** Returns the latency above which a write is slow under {@code controls}. */
  long getLimitMicros(ChangeControls controls) {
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
      long measuredMicros = Math.min(MAX_RAISED_BASELINE_MICROS, getP99Micros(MEASUREMENT_TIME));
      baselineRaised |= measuredMicros > baselineMicros;
      baselineMicros = Math.max(baselineMicros, measuredMicros);
      minimalTime = Duration.ZERO;
      suspendedTime = Duration.ZERO;
    }
  }

  /** The latency during bulk work is an upper bound of the latency without it. */
  private void lowerBaseline() {
    long currentMicros = getP99Micros(MAX_MINIMAL_TIME);
    if (currentMicros > 0) {
      baselineMicros = Math.min(baselineMicros, currentMicros);
    }
  }
}
