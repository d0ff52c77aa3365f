package dev.lockstep.postgres.change;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;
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
    slot.counts().incrementAndGet(getBucket(latencyNanos / 1000));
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
    double mantissa = 1 + (bucket % BUCKETS_PER_OCTAVE + 1.0) / BUCKETS_PER_OCTAVE;
    return (long) Math.scalb(mantissa, bucket / BUCKETS_PER_OCTAVE);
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

  private static int getBucket(long micros) {
    double value = (double) Math.max(1, micros);
    int octave = Math.getExponent(value);
    int step = (int) ((Math.scalb(value, -octave) - 1) * BUCKETS_PER_OCTAVE);
    return Math.min(BUCKET_COUNT - 1, octave * BUCKETS_PER_OCTAVE + step);
  }
}
