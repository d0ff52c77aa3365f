package dev.lockstep.shard.isolation;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.lockstep.postgres.change.throttle.SharedCounters;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Measures how long a commit's flush would take on one disk, by overwriting and flushing one block.
 * Of the nodes that share the counters, one at a time probes for all. Thread-safe.
 */
final class FlushProbe {
  static final int COUNTER_COUNT = 4;

  /** The start of the outstanding flush, or 0. */
  private static final int START_NANOS = 0;

  private static final int LEASE_EXPIRY_NANOS = 1;
  private static final int USUAL_NANOS = 2;
  private static final int NEXT_START_NANOS = 3;

  private static final Duration MIN_INTERVAL = Duration.ofMillis(5);
  private static final Duration LEASE = Duration.ofSeconds(1);
  private static final Duration LEASE_POLL_INTERVAL = Duration.ofMillis(50);
  private static final int BLOCK_BYTES = 4096;

  /** The estimate falls by this fraction, or rises by a third of it: it tracks a lower quartile. */
  private static final double QUARTILE_STEP = 0.03;

  private final Path file;
  private final SharedCounters counters;

  FlushProbe(Path file, SharedCounters counters) {
    this.file = file;
    this.counters = counters;
  }

  /** Returns the start time of the outstanding flush, or 0. A dead node's flush expires. */
  long getStartNanos() {
    return counters.get(LEASE_EXPIRY_NANOS) > System.nanoTime() ? counters.get(START_NANOS) : 0;
  }

  /** Returns the time before which no further flush starts. */
  long getNextStartNanos() {
    return counters.get(NEXT_START_NANOS);
  }

  /** Returns the lower quartile of the recent flushes' durations. */
  long getUsualNanos() {
    return counters.get(USUAL_NANOS);
  }

  /** Probes, or waits for the node that does, until {@code isStopped}. */
  void runProbes(BooleanSupplier isStopped) throws IOException {
    long ownExpiryNanos = 0;
    ByteBuffer block = ByteBuffer.allocateDirect(BLOCK_BYTES);
    try (FileChannel channel = FileChannel.open(file, CREATE, WRITE, DELETE_ON_CLOSE)) {
      while (!isStopped.getAsBoolean()) {
        long startNanos = System.nanoTime();
        long expiryNanos = counters.get(LEASE_EXPIRY_NANOS);
        if ((expiryNanos != ownExpiryNanos && expiryNanos > startNanos)
            || !counters.compareAndSet(
                LEASE_EXPIRY_NANOS, expiryNanos, startNanos + LEASE.toNanos())) {
          LockSupport.parkNanos(LEASE_POLL_INTERVAL.toNanos());
          continue;
        }
        ownExpiryNanos = startNanos + LEASE.toNanos();
        counters.set(START_NANOS, startNanos);
        channel.write(block.clear(), 0);
        channel.force(false);
        long endNanos = System.nanoTime();
        recordDuration(endNanos - startNanos);
        // A slow disk has few operations per second to spare.
        long intervalNanos =
            Math.clamp(2 * getUsualNanos(), MIN_INTERVAL.toNanos(), LEASE.toNanos() / 2);
        counters.set(NEXT_START_NANOS, endNanos + intervalNanos);
        counters.compareAndSet(START_NANOS, startNanos, 0);
        LockSupport.parkNanos(intervalNanos);
      }
    } finally {
      counters.compareAndSet(LEASE_EXPIRY_NANOS, ownExpiryNanos, 0);
    }
  }

  private void recordDuration(long nanos) {
    long usualNanos = getUsualNanos();
    double factor = nanos < usualNanos ? 1 - QUARTILE_STEP : 1 + QUARTILE_STEP / 3;
    counters.set(USUAL_NANOS, usualNanos == 0 ? nanos : (long) Math.ceil(usualNanos * factor));
  }
}
