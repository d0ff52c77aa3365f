package dev.lockstep.bench.load;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;

/** Latency histograms in microseconds, one per interval of scheduled start times. Thread-safe. */
public final class LatencyLog {
  public static final long INTERVAL_NANOS = 100_000_000;
  private static final long MAX_MICROS = 600_000_000;

  private final Map<Long, Histogram> intervals = new ConcurrentHashMap<>();

  /** Records one operation, from two readings of {@link System#nanoTime}. */
  public void recordLatency(long scheduledNanos, long endNanos) {
    intervals
        .computeIfAbsent(scheduledNanos / INTERVAL_NANOS, _ -> new AtomicHistogram(MAX_MICROS, 2))
        .recordValue(Math.min(MAX_MICROS, (endNanos - scheduledNanos) / 1000));
  }

  /** Returns the operations of every interval that overlaps the given inclusive range. */
  public Histogram getHistogram(long fromNanos, long toNanos) {
    Histogram total = new Histogram(MAX_MICROS, 2);
    for (long index = fromNanos / INTERVAL_NANOS; index <= toNanos / INTERVAL_NANOS; index++) {
      Histogram interval = intervals.get(index);
      if (interval != null) {
        total.add(interval);
      }
    }
    return total;
  }
}
