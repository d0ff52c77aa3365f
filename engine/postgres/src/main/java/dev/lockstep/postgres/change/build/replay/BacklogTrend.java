package dev.lockstep.postgres.change.build.replay;

import dev.lockstep.core.SqlState;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Detects a replay that does not converge. Each round of such a replay is longer than the last, so
 * the backlog is also sampled between the batches of a round. Thread-safe.
 */
public final class BacklogTrend {
  /** Counts the writes that are not replayed yet. */
  @FunctionalInterface
  public interface BacklogCounter {
    long countWrites() throws SQLException, InterruptedException;
  }

  /** Has the SQLSTATE of an oversized row, but no row causes it. */
  static final class DivergenceException extends SQLException {
    private static final long serialVersionUID = 1;

    DivergenceException(long writeCount) {
      super(
          "client writes arrive faster than they can be replayed: the backlog grew to %d writes"
              .formatted(writeCount),
          SqlState.PROGRAM_LIMIT_EXCEEDED);
    }
  }

  private static final long PERIOD_NANOS = Duration.ofSeconds(6).toNanos();
  private static final Duration QUICK_DRAIN_TIME = Duration.ofSeconds(5);
  private static final long MAX_GROWTH_NANOS = 9 * PERIOD_NANOS;

  /** A longer gap between maximums can be a stall of the server, which the replay may make up. */
  private static final long MAX_GAP_NANOS = 3 * PERIOD_NANOS;

  private final LongSupplier nanoClock;
  private long lastSampleNanos;
  private long lastMaximumNanos;
  private long maxWriteCount;
  private long initialWriteCount;
  private long growthNanos;
  private long uninterruptedGrowthNanos;

  public BacklogTrend(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.lastSampleNanos = nanoClock.getAsLong();
  }

  /** Forgets the samples if a replay of the whole backlog took a short {@code drainTime}. */
  public synchronized void recordDrain(Duration drainTime) {
    if (drainTime.compareTo(QUICK_DRAIN_TIME) <= 0) {
      lastSampleNanos = nanoClock.getAsLong();
      maxWriteCount = 0;
    }
  }

  /**
   * Takes a sample if a period has elapsed, and returns whether it exceeds every earlier one.
   *
   * @throws SQLException with state 54000 if it has grown for nine periods since the last quick
   *     drain or halving, either in every sample or to twice its size
   */
  public synchronized boolean sampleBacklog(BacklogCounter counter)
      throws SQLException, InterruptedException {
    if (nanoClock.getAsLong() - lastSampleNanos < PERIOD_NANOS) {
      return false;
    }
    long writeCount = counter.countWrites();
    long previousSampleNanos = lastSampleNanos;
    lastSampleNanos = nanoClock.getAsLong();
    boolean isFirst = maxWriteCount == 0 || writeCount < maxWriteCount / 2;
    if (isFirst) {
      initialWriteCount = writeCount;
      growthNanos = 0;
      uninterruptedGrowthNanos = 0;
    } else if (writeCount <= maxWriteCount) {
      uninterruptedGrowthNanos = 0;
      return false;
    }
    maxWriteCount = writeCount;
    growthNanos +=
        isFirst ? PERIOD_NANOS : Math.min(lastSampleNanos - lastMaximumNanos, MAX_GAP_NANOS);
    uninterruptedGrowthNanos +=
        isFirst ? PERIOD_NANOS : Math.min(lastSampleNanos - previousSampleNanos, MAX_GAP_NANOS);
    lastMaximumNanos = lastSampleNanos;
    // A stationary backlog also reaches occasional maximums, but does not double.
    if (uninterruptedGrowthNanos >= MAX_GROWTH_NANOS
        || (growthNanos >= MAX_GROWTH_NANOS && writeCount >= 2 * initialWriteCount)) {
      throw new DivergenceException(writeCount);
    }
    return !isFirst;
  }
}
