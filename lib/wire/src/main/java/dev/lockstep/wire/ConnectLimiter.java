package dev.lockstep.wire;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Limits the concurrent connection attempts of a pool. After a pause, hundreds of requests find the
 * pool empty. Their handshakes would take more processor time than the requests, most of which can
 * reuse a connection after a few milliseconds. Thread-safe.
 */
public final class ConnectLimiter {
  /** The permission to connect. */
  public interface Permit extends AutoCloseable {
    @Override
    void close();
  }

  private static final int MAX_CONCURRENT_ATTEMPTS = 2;

  /** Bounds the delay behind an attempt that does not end. */
  private static final Duration ACQUIRE_TIMEOUT = Duration.ofSeconds(1);

  private final Semaphore attempts = new Semaphore(MAX_CONCURRENT_ATTEMPTS, true);

  /** Waits for earlier attempts. The caller then checks its pool again before it connects. */
  public Permit acquirePermit() {
    try {
      if (attempts.tryAcquire(ACQUIRE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)) {
        return attempts::release;
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return () -> {};
  }
}
