package dev.lockstep.postgres.change.throttle;

import dev.lockstep.core.model.LatencyBudget;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A sliding histogram of the write latencies of the last 16 seconds, with a resolution of 12.5%.
 * Thread-safe and lock-free.
 */
public final class WriteLatencyMonitor {
  private static final long SLOT_NANOS = Duration.ofMillis(125).toNanos();
  private static final int SLOT_COUNT = 128;
  private static final int BUCKETS_PER_OCTAVE = 8;
  private static final int BUCKET_COUNT = 24 * BUCKETS_PER_OCTAVE;

  /** A percentile of fewer samples is noise. */
  private static final int MIN_SAMPLE_COUNT = 20;

  private static final Duration MEDIAN_WINDOW = Duration.ofMillis(500);

  private record Slot(long number, AtomicIntegerArray counts) {}

  private final AtomicReferenceArray<@Nullable Slot> slots = new AtomicReferenceArray<>(SLOT_COUNT);

  private final AtomicLongArray totalCounts = new AtomicLongArray(BUCKET_COUNT);

  /** The writes of one interval, by latency. */
  static final class Histogram {
    private final long[] counts = new long[BUCKET_COUNT];

    /** Returns the number of writes that took longer than {@code limitMicros}. */
    double countAbove(long limitMicros) {
      double count = 0;
      for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
        double upperMicros = getLowerBoundMicros(bucket + 1);
        double width = upperMicros - getLowerBoundMicros(bucket);
        count += counts[bucket] * Math.clamp((upperMicros - limitMicros) / width, 0, 1);
      }
      return count;
    }
  }

  /** Reports each write of several monitors once. Not thread-safe. */
  static final class Cursor {
    private final Map<Integer, long[]> reportedTotals = new HashMap<>();

    /** Returns the writes of {@code monitors}, by shard id, since the previous call. */
    Histogram readNewWrites(Map<Integer, WriteLatencyMonitor> monitors) {
      Histogram writes = new Histogram();
      monitors.forEach(
          (shardId, monitor) -> {
            long[] totals = monitor.getTotalCounts();
            long[] previous = reportedTotals.put(shardId, totals);
            for (int bucket = 0; previous != null && bucket < BUCKET_COUNT; bucket++) {
              // A new primary counts from zero.
              writes.counts[bucket] += Math.max(0, totals[bucket] - previous[bucket]);
            }
          });
      return writes;
    }
  }

  private long[] getTotalCounts() {
    return IntStream.range(0, BUCKET_COUNT).mapToLong(totalCounts::get).toArray();
  }

  /** Records one client write, measured from its arrival at the shard to its reply. */
  public void recordWrite(long latencyNanos) {
    long number = getCurrentSlotNumber();
    int index = Math.floorMod(number, SLOT_COUNT);
    Slot slot = slots.get(index);
    if (slot == null || slot.number() != number) {
      Slot expired = slot;
      slot = new Slot(number, new AtomicIntegerArray(BUCKET_COUNT));
      // A thread that loses this race drops one sample.
      slots.compareAndSet(index, expired, slot);
    }
    int bucket = getBucket(latencyNanos / 1000);
    slot.counts().incrementAndGet(bucket);
    totalCounts.incrementAndGet(bucket);
  }

  private long[] sumCounts(Duration window) {
    long newest = getCurrentSlotNumber();
    long oldest = newest - Math.min(SLOT_COUNT - 1, window.toNanos() / SLOT_NANOS);
    long[] counts = new long[BUCKET_COUNT];
    for (long number = oldest; number <= newest; number++) {
      Slot slot = slots.get(Math.floorMod(number, SLOT_COUNT));
      if (slot != null && slot.number() == number) {
        for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
          counts[bucket] += slot.counts().get(bucket);
        }
      }
    }
    return counts;
  }

  /** Returns the writes per second by latency in microseconds; empty with too few samples. */
  private NavigableMap<Long, Double> getRates(Duration window) {
    long[] counts = sumCounts(window);
    NavigableMap<Long, Double> rates = new TreeMap<>();
    if (Arrays.stream(counts).sum() >= MIN_SAMPLE_COUNT) {
      for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
        if (counts[bucket] > 0) {
          rates.merge(
              (long) getLowerBoundMicros(bucket + 1),
              counts[bucket] * 1e3 / window.toMillis(),
              Double::sum);
        }
      }
    }
    return rates;
  }

  /**
   * Returns the usual writes per second by latency in microseconds: those of the last 4 or 15
   * seconds, whichever has the lower 99th percentile. It is empty with too few samples.
   */
  public NavigableMap<Long, Double> getBaselineRates() {
    return Stream.of(15, 4)
        .map(seconds -> getRates(Duration.ofSeconds(seconds)))
        .filter(rates -> !rates.isEmpty())
        .min(Comparator.comparingLong(LatencyBudget::computeP99Micros))
        .orElseGet(TreeMap::new);
  }

  /** Returns the median latency of the last half second's writes, or 0 without any. */
  public long getRecentMedianMillis() {
    long[] counts = sumCounts(MEDIAN_WINDOW);
    long remainingCount = Math.ceilDiv(Arrays.stream(counts).sum(), 2);
    int bucket = 0;
    while (remainingCount > counts[bucket]) {
      remainingCount -= counts[bucket++];
    }
    return (long) getLowerBoundMicros(bucket) / 1000;
  }

  private static long getCurrentSlotNumber() {
    return Math.floorDiv(System.nanoTime(), SLOT_NANOS);
  }

  private static double getLowerBoundMicros(int bucket) {
    double mantissa = 1 + (double) (bucket % BUCKETS_PER_OCTAVE) / BUCKETS_PER_OCTAVE;
    return Math.scalb(mantissa, bucket / BUCKETS_PER_OCTAVE);
  }

  private static int getBucket(long micros) {
    double value = (double) Math.max(1, micros);
    int octave = Math.getExponent(value);
    int step = (int) ((Math.scalb(value, -octave) - 1) * BUCKETS_PER_OCTAVE);
    return Math.min(BUCKET_COUNT - 1, octave * BUCKETS_PER_OCTAVE + step);
  }
}
