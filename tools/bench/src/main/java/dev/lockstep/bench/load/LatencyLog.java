package dev.lockstep.bench.load;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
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
    getInterval(scheduledNanos)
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

  /** Returns the encoded intervals by the wall-clock time of their middle, for another host. */
  Map<Long, byte[]> exportIntervals() {
    long offsetNanos = getWallClockOffsetNanos();
    Map<Long, byte[]> encoded = new HashMap<>();
    intervals.forEach(
        (index, histogram) -> {
          ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
          int length = histogram.encodeIntoByteBuffer(buffer);
          encoded.put(
              index * INTERVAL_NANOS + INTERVAL_NANOS / 2 + offsetNanos,
              Arrays.copyOf(buffer.array(), length));
        });
    return encoded;
  }

  void addIntervals(Map<Long, byte[]> encoded) {
    long offsetNanos = getWallClockOffsetNanos();
    encoded.forEach(
        (wallClockNanos, bytes) ->
            getInterval(wallClockNanos - offsetNanos)
                .add(Histogram.decodeFromByteBuffer(ByteBuffer.wrap(bytes), MAX_MICROS)));
  }

  private Histogram getInterval(long nanos) {
    return intervals.computeIfAbsent(
        nanos / INTERVAL_NANOS, _ -> new AtomicHistogram(MAX_MICROS, 2));
  }

  private static long getWallClockOffsetNanos() {
    return System.currentTimeMillis() * 1_000_000 - System.nanoTime();
  }
}
