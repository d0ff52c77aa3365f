package dev.lockstep.postgres.change;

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

  private record Slot(long number, AtomicIntegerArray counts) {}

  private final AtomicReferenceArray<@Nullable Slot> slots = new AtomicReferenceArray<>(SLOT_COUNT);

  private final AtomicLongArray totalCounts = new AtomicLongArray(BUCKET_COUNT);

  /** The writes of one interval, of which {@code slowCount} exceeded a latency limit. */
  record Counts(long writeCount, double slowCount) {}

  /** Reports each write of several monitors once. Not thread-safe. */
  static final class Cursor {
    private final Map<Integer, long[]> reportedTotals = new HashMap<>();

    /**
     * Counts the writes since the previous call, from the {@link #getTotalCounts} of each shard.
     */
    Counts countNewWrites(Map<Integer, long[]> totals, long limitMicros) {
      long writeCount = 0;
      double slowCount = 0;
      for (Map.Entry<Integer, long[]> shard : totals.entrySet()) {
        long[] previous = reportedTotals.put(shard.getKey(), shard.getValue());
        for (int bucket = 0; previous != null && bucket < BUCKET_COUNT; bucket++) {
          // A new primary counts from zero.
          long count = Math.max(0, shard.getValue()[bucket] - previous[bucket]);
          writeCount += count;
          double upperMicros = getLowerBoundMicros(bucket + 1);
          double width = upperMicros - getLowerBoundMicros(bucket);
          slowCount += count * Math.clamp((upperMicros - limitMicros) / width, 0, 1);
        }
      }
      return new Counts(writeCount, slowCount);
    }
  }

  /** Returns the histogram of all writes so far. */
  public long[] getTotalCounts() {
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

  /** Returns the 99th percentile over the last {@code window}, or 0 with too few samples. */
  public long getP99Micros(Duration window) {
    return LatencyBudget.computeP99Micros(getRates(window));
  }

  private NavigableMap<Long, Double> getRates(Duration window) {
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

  long getBaselineP99Micros() {
    return LatencyBudget.computeP99Micros(getBaselineRates());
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
