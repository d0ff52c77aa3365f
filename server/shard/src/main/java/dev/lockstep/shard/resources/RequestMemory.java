package dev.lockstep.shard.resources;

import dev.lockstep.wire.link.LinkException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Bounds the total size of the large session requests that a node holds at once. Thread-safe. */
public final class RequestMemory {
  /** Above the largest request. A request occupies three times its size. */
  private static final int CAPACITY_BYTES = 48 << 20;

  private static final int MAX_UNRESERVED_BYTES = 64 << 10;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final Semaphore availableBytes = new Semaphore(CAPACITY_BYTES, true);

  /** Waits for the memory of one request; returns false after a timeout. */
  public boolean tryReserve(int byteCount) throws InterruptedException {
    return byteCount <= MAX_UNRESERVED_BYTES
        || availableBytes.tryAcquire(byteCount, TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
  }

  public void releaseReservation(int byteCount) {
    if (byteCount > MAX_UNRESERVED_BYTES) {
      availableBytes.release(byteCount);
    }
  }

  public static LinkException createExhaustedFailure() {
    return new LinkException(
        LinkException.Kind.OVERLOADED,
        "large statements have occupied a shard node's limit of %d MiB for %d s"
            .formatted(CAPACITY_BYTES >> 20, TIMEOUT.toSeconds()));
  }
}
