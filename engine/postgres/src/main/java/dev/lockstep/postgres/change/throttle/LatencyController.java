package dev.lockstep.postgres.change.throttle;

import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.LatencyBudget;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Keeps the slow writes that bulk work causes on one host within the host's share of the table's
 * budget. Not thread-safe. See journal/bulk-isolation.md.
 *
 * <p>Each decrease follows a trial at the minimum level. Slow writes that persist in the trial have
 * another cause: they become the background, which is not charged, and the level is restored.
 */
public final class LatencyController {
  public static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);

  private static final Duration WINDOW = Duration.ofSeconds(1);

  /** A host on which most writes take longer has a backlog, which bulk work would prolong. */
  private static final long OVERLOAD_LIMIT_MICROS = 250_000;

  /** The fraction of the table's writes that may be slow. */
  private static final double TABLE_SLOW_FRACTION = 0.01;

  /** This part of it is divided among the hosts by their write rates. */
  private static final double PROPORTIONAL_SLOW_FRACTION = 0.003;

  /**
   * This part is divided equally among the hosts that still build, which frees quiet ones and then
   * the last ones. The rest is left to the cutover.
   */
  private static final double EQUAL_SLOW_FRACTION = 0.005;

  /** The build of one shard slows the hosts of all its replicas. */
  private static final int HOSTS_PER_SHARD = 3;

  /** Without an explicit limit, the table may have this many slow writes at any write rate. */
  private static final double MIN_SLOW_WRITES_PER_SECOND = 10;

  /** A trial starts after this many consecutive windows above the allowance. */
  private static final int MAX_EXCEEDED_WINDOW_COUNT = 3;

  /** It starts at once if one window spends this many seconds of the whole table's budget. */
  private static final double MAX_BURST_SECONDS = 20;

  /** Covers the sampling error of the background. */
  private static final double BACKGROUND_MARGIN = 2;

  /** The weight of one window in {@link #recentSlowFraction}. */
  private static final double SMOOTHING_WEIGHT = 0.1;

  private static final double MIN_LEVEL = 0.5;

  /** At this level per processor, the host is saturated and the copy rate is no longer limited. */
  private static final double MAX_LEVEL_PER_WORKER = 1.5;

  /** The rate of {@link HostScheduler#MAX_STREAM_COUNT} streams. */
  private static final double MAX_LEVEL = 12;

  /** The n-th consecutive window within the allowance raises the level by n times this fraction. */
  private static final double GAIN = 0.1;

  /** A running index build cannot slow down, so a busier host starts at a third of the maximum. */
  private static final double BUSY_WRITES_PER_SECOND_PER_WORKER = 1000;

  /** The writes since the last decision. */
  private static final class Window {
    private Duration elapsed = Duration.ZERO;
    private double writeCount;
    private double slowCount;
    private double overloadedCount;
    private double allowedCount;
    private boolean hasEarlierTasks;

    double getSlowFraction() {
      return writeCount == 0 ? 0 : slowCount / writeCount;
    }

    boolean isOverloaded() {
      return overloadedCount > writeCount / 2;
    }
  }

  private final Map<Integer, WriteLatencyMonitor> monitors;
  private final int shardCount;
  private final WriteLatencyMonitor.Cursor cursor = new WriteLatencyMonitor.Cursor();
  private final long baselineMicros;
  private final double maxLevel;
  private double equalShareRatio = 1;
  private double minLevel = MIN_LEVEL;
  private double level;
  private double writesPerSecond;
  private Window window = new Window();
  private int compliantWindowCount;
  private int exceededWindowCount;

  /** The number of the trial's current window, from 1; 0 outside a trial. */
  private int trialWindowNumber;

  private double slowFractionBeforeTrial;
  private double backgroundSlowFraction;

  /** An upper bound of the background, because bulk work makes no write faster. */
  private double recentSlowFraction;

  /** Creates a controller; {@code monitors}, by shard id, changes as primaries start and stop. */
  LatencyController(
      Map<Integer, WriteLatencyMonitor> monitors, int maxWorkerCount, int shardCount) {
    this.monitors = monitors;
    this.shardCount = shardCount;
    NavigableMap<Long, Double> rates =
        monitors.values().stream()
            .flatMap(monitor -> monitor.getBaselineRates().entrySet().stream())
            .collect(
                Collectors.toMap(
                    Map.Entry::getKey, Map.Entry::getValue, Double::sum, TreeMap::new));
    this.writesPerSecond = rates.values().stream().mapToDouble(Double::doubleValue).sum();
    this.baselineMicros = LatencyBudget.computeP99Micros(rates);
    this.maxLevel = Math.min(MAX_LEVEL, maxWorkerCount * MAX_LEVEL_PER_WORKER);
    boolean busy = writesPerSecond > BUSY_WRITES_PER_SECOND_PER_WORKER * maxWorkerCount;
    this.level = busy ? maxLevel / 3 : maxLevel;
    cursor.readNewWrites(monitors);
  }

  BulkGrant getGrant() {
    double current = trialWindowNumber > 0 ? minLevel : Math.max(minLevel, level);
    return current >= maxLevel ? BulkGrant.UNLIMITED : new BulkGrant(current);
  }

  double getWritesPerSecond() {
    return writesPerSecond;
  }

  /**
   * Keeps the level at or above the one that copies {@code bytesPerSecond}, up to half the maximum.
   */
  void setMinimumRate(double bytesPerSecond) {
    minLevel =
        Math.clamp(
            bytesPerSecond / BulkGrant.COPY_BYTES_PER_SECOND_PER_LEVEL, MIN_LEVEL, maxLevel / 2);
  }

  /** Gives this host its part of the budget that the hosts of finished shards no longer use. */
  void setBuildingShardCount(int count) {
    equalShareRatio = Math.max(1, (double) shardCount / (HOSTS_PER_SHARD * count));
  }

  /** Returns the latency above which a write is slow under {@code controls}. */
  long getLimitMicros(ChangeControls controls) {
    LatencyBudget budget = controls.latencyBudget();
    if (budget != null && budget.explicit()) {
      return budget.limitMicros();
    }
    long floorMicros =
        controls.maxRowsPerSecond() == 0
            ? LatencyBudget.MIN_DEFAULT_LIMIT_MICROS
            : OVERLOAD_LIMIT_MICROS;
    return Math.max(
        Math.max(floorMicros, budget == null ? 0 : budget.limitMicros()),
        LatencyBudget.TOLERATED_RATIO * baselineMicros);
  }

  /**
   * Takes one sample.
   *
   * @param elapsed the time since the previous sample
   * @param hasEarlierTasks whether tasks that a higher level admitted are still running
   */
  void recordSample(Duration elapsed, ChangeControls controls, boolean hasEarlierTasks) {
    WriteLatencyMonitor.Histogram writes = cursor.readNewWrites(monitors);
    long limitMicros = getLimitMicros(controls);
    double writeCount = writes.countAbove(0);
    double seconds = elapsed.toNanos() / 1e9;
    writesPerSecond = writeCount / seconds;
    window.elapsed = window.elapsed.plus(elapsed);
    window.writeCount += writeCount;
    window.slowCount += writes.countAbove(limitMicros);
    window.overloadedCount += writes.countAbove(Math.max(limitMicros, OVERLOAD_LIMIT_MICROS));
    window.allowedCount += computeAllowedCount(writeCount, seconds, controls);
    window.hasEarlierTasks |= hasEarlierTasks;

    double excessCount =
        window.slowCount
            - window.allowedCount
            - BACKGROUND_MARGIN * backgroundSlowFraction * window.writeCount;
    boolean exceeded = excessCount >= 1 || window.isOverloaded();
    if (trialWindowNumber == 0 && excessCount > MAX_BURST_SECONDS * getTableBudget(controls)) {
      startTrial();
    } else if (window.elapsed.compareTo(WINDOW) < 0) {
      return;
    } else if (trialWindowNumber > 0) {
      continueTrial(exceeded);
    } else {
      adjustLevel(exceeded);
    }
    window = new Window();
  }

  private void adjustLevel(boolean exceeded) {
    recentSlowFraction += SMOOTHING_WEIGHT * (window.getSlowFraction() - recentSlowFraction);
    backgroundSlowFraction = Math.min(backgroundSlowFraction, recentSlowFraction);
    if (!exceeded) {
      exceededWindowCount = 0;
      compliantWindowCount++;
      level = Math.min(maxLevel, Math.max(minLevel, level) * (1 + GAIN * compliantWindowCount));
    } else if (++exceededWindowCount >= MAX_EXCEEDED_WINDOW_COUNT) {
      startTrial();
    }
  }

  private void startTrial() {
    trialWindowNumber = 1;
    slowFractionBeforeTrial = window.getSlowFraction();
    exceededWindowCount = 0;
    compliantWindowCount = 0;
  }

  /**
   * The first window is no evidence of a background, because a disk's queue takes time to drain.
   */
  private void continueTrial(boolean exceeded) {
    if (exceeded) {
      if (trialWindowNumber++ == 1 || window.hasEarlierTasks || window.isOverloaded()) {
        return;
      }
      backgroundSlowFraction = window.getSlowFraction();
      recentSlowFraction = backgroundSlowFraction;
    }
    if (!exceeded || window.getSlowFraction() < slowFractionBeforeTrial / 2) {
      level = Math.max(minLevel, level / 2);
    }
    trialWindowNumber = 0;
  }

  /** Returns the slow writes per second that all hosts together may have. */
  private double getTableBudget(ChangeControls controls) {
    LatencyBudget budget = controls.latencyBudget();
    double tableRate = budget == null ? 0 : budget.meanWritesPerSecond() * shardCount;
    return Math.max(MIN_SLOW_WRITES_PER_SECOND, TABLE_SLOW_FRACTION * tableRate);
  }

  /** Returns how many of the host's {@code writeCount} writes in {@code seconds} may be slow. */
  private double computeAllowedCount(double writeCount, double seconds, ChangeControls controls) {
    LatencyBudget budget = controls.latencyBudget();
    double shardSeconds = monitors.size() * seconds;
    double allowedCount =
        PROPORTIONAL_SLOW_FRACTION * writeCount
            + (budget == null
                ? 0
                : EQUAL_SLOW_FRACTION
                    * equalShareRatio
                    * budget.meanWritesPerSecond()
                    * shardSeconds);
    return budget != null && budget.explicit()
        ? allowedCount
        : Math.max(allowedCount, MIN_SLOW_WRITES_PER_SECOND / shardCount * shardSeconds);
  }
}
