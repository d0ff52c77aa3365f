package dev.lockstep.postgres.change.build.context;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections;
import java.sql.SQLException;
import java.time.Duration;

/** Measures the row updates per second in the shard's database. Thread-safe. */
public final class UpdateRate {
  /** At this rate, the version chains that a snapshot retains slow clients within seconds. */
  private static final double HIGH_UPDATES_PER_SECOND = 2_000;

  /** A backend reports its counters once per second. */
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(1_200);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final ChangeConnections connections;
  private long sampleCount;
  private long lastSampleNanos;
  private long lastUpdateCount;
  private volatile boolean high;

  public UpdateRate(ChangeConnections connections) {
    this.connections = connections;
  }

  /** Takes a sample if one is due, and returns whether a rate is known. */
  public synchronized boolean sampleRate() throws SQLException, InterruptedException {
    long nowNanos = System.nanoTime();
    if (sampleCount == 0 || nowNanos - lastSampleNanos >= SAMPLE_INTERVAL.toNanos()) {
      long updateCount =
          connections.callWithConnection(
              connection ->
                  Jdbc.queryOne(
                      connection,
                      "SELECT tup_updated FROM pg_stat_database WHERE datname = current_database()",
                      row -> row.getLong(1)));
      double updatesPerSecond =
          (updateCount - lastUpdateCount) * 1e9 / (nowNanos - lastSampleNanos);
      high = sampleCount > 0 && updatesPerSecond >= HIGH_UPDATES_PER_SECOND;
      lastUpdateCount = updateCount;
      lastSampleNanos = nowNanos;
      sampleCount++;
    }
    return sampleCount > 1;
  }

  /** Returns whether a long snapshot would slow the clients. It waits for the second sample. */
  public boolean isHigh() throws SQLException, InterruptedException {
    while (!sampleRate()) {
      Thread.sleep(POLL_INTERVAL);
    }
    return isKnownHigh();
  }

  /** Returns the result of the last sample. It never blocks. */
  public boolean wasHigh() {
    return high;
  }

  /** Like {@link #isHigh}, but returns false until the second sample. */
  public synchronized boolean isKnownHigh() throws SQLException, InterruptedException {
    return sampleRate() && high;
  }
}
