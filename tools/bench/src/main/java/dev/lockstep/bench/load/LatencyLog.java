package dev.lockstep.bench.load;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;

/**
 * Latency histograms in microseconds, one per interval of scheduled start times. The intervals are
 * aligned with the wall clock, so that those of different hosts coincide. Thread-safe.
 */
public final class LatencyLog {
  public static final long INTERVAL_NANOS = 100_000_000;
  public static final long SECOND_NANOS = 1_000_000_000;
  private static final long MAX_MICROS = 600_000_000;
  private static final long WALL_CLOCK_OFFSET_NANOS =
      System.currentTimeMillis() * 1_000_000 - System.nanoTime();

  private final Map<Long, Histogram> intervals = new ConcurrentHashMap<>();
  private final long intervalNanos;
  private final int digitCount;

  /** Creates a log with intervals of {@link #INTERVAL_NANOS} and an error of under 1%. */
  public LatencyLog() {
    this(INTERVAL_NANOS, 2);
  }

  private LatencyLog(long intervalNanos, int digitCount) {
    this.intervalNanos = intervalNanos;
    this.digitCount = digitCount;
  }

  /** Creates a log with intervals of 1 s, whose values are up to 7% too high. */
  public static LatencyLog createCompact() {
    return new LatencyLog(SECOND_NANOS, 1);
  }

  /** Returns the value of {@link System#nanoTime} at the wall-clock time {@code epochMillis}. */
  public static long convertToNanoTime(long epochMillis) {
    return epochMillis * 1_000_000 - WALL_CLOCK_OFFSET_NANOS;
  }

  /** Returns the next value of {@link System#nanoTime} at which every log starts an interval. */
  public static long getNextSecondNanos() {
    return convertToNanoTime(
        Math.ceilDiv(System.nanoTime() + WALL_CLOCK_OFFSET_NANOS, SECOND_NANOS) * 1000);
  }

  /** Records one operation, from two readings of {@link System#nanoTime}. */
  public void recordLatency(long scheduledNanos, long endNanos) {
    getInterval(getIndex(scheduledNanos))
        .recordValue(Math.min(MAX_MICROS, (endNanos - scheduledNanos) / 1000));
  }

  /** Returns the operations of every interval that overlaps the given inclusive range. */
  public Histogram getHistogram(long fromNanos, long toNanos) {
    Histogram total = new Histogram(MAX_MICROS, digitCount);
    for (long index = getIndex(fromNanos); index <= getIndex(toNanos); index++) {
      Histogram interval = intervals.get(index);
      if (interval != null) {
        total.add(interval);
      }
    }
    return total;
  }

  /** Returns the encoded intervals by their index, for another host. */
  Map<Long, byte[]> exportIntervals() {
    Map<Long, byte[]> encoded = new HashMap<>();
    intervals.forEach(
        (index, histogram) -> {
          ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
          int length = histogram.encodeIntoByteBuffer(buffer);
          encoded.put(index, Arrays.copyOf(buffer.array(), length));
        });
    return encoded;
  }

  void addIntervals(Map<Long, byte[]> encoded) {
    encoded.forEach(
        (index, bytes) ->
            getInterval(index)
                .add(Histogram.decodeFromByteBuffer(ByteBuffer.wrap(bytes), MAX_MICROS)));
  }

  private long getIndex(long nanos) {
    return (nanos + WALL_CLOCK_OFFSET_NANOS) / intervalNanos;
  }

  private Histogram getInterval(long index) {
    return intervals.computeIfAbsent(index, _ -> new AtomicHistogram(MAX_MICROS, digitCount));
  }
}
