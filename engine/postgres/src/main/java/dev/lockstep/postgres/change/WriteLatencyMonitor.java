package dev.lockstep.postgres.change;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.LongStream;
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

  /** Reports each write once. Not thread-safe. */
  final class Cursor {
    private final long[] reportedCounts = new long[BUCKET_COUNT];

    /** Counts the writes since the previous call. */
    Counts countNewWrites(long limitMicros) {
      long writeCount = 0;
      double slowCount = 0;
      for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
        long count = totalCounts.get(bucket) - reportedCounts[bucket];
        reportedCounts[bucket] += count;
        writeCount += count;
        double upperMicros = getLowerBoundMicros(bucket + 1);
        double width = upperMicros - getLowerBoundMicros(bucket);
        slowCount += count * Math.clamp((upperMicros - limitMicros) / width, 0, 1);
      }
      return new Counts(writeCount, slowCount);
    }
  }

  /** Returns a cursor that starts after the writes recorded so far. */
  Cursor createCursor() {
    Cursor cursor = new Cursor();
    cursor.countNewWrites(0);
    return cursor;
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
    long sampleCount = Arrays.stream(counts).sum();
    if (sampleCount < MIN_SAMPLE_COUNT) {
      return 0;
    }
    int bucket = BUCKET_COUNT - 1;
    for (long slowerCount = counts[bucket];
        slowerCount <= sampleCount / 100;
        slowerCount += counts[bucket]) {
      bucket--;
    }
    return (long) getLowerBoundMicros(bucket + 1);
  }

  /**
   * Returns the usual 99th percentile: that of the last 4 or 15 seconds, whichever is lower, or 0
   * with too few samples.
   */
  public long getBaselineP99Micros() {
    return LongStream.of(4, 15)
        .map(seconds -> getP99Micros(Duration.ofSeconds(seconds)))
        .filter(micros -> micros > 0)
        .min()
        .orElse(0);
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
