package dev.lockstep.wire.link;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the concurrent handshakes of a gateway with one primary, however slow that is. Hundreds at
 * once would all time out on a saturated host, and their repetitions would keep it from serving.
 * Thread-safe. See journal/connection-bursts.md.
 */
final class HandshakeQueue {
  private static final int MAX_CONCURRENT_HANDSHAKES = 2;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private record Failure(LinkException exception) {}

  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_HANDSHAKES);
  private volatile @Nullable Failure lastFailure;

  /**
   * Returns a link of {@code pool} as soon as that has one, or else that of {@code handshake}. If
   * another handshake fails meanwhile, it throws that failure without an attempt of its own.
   *
   * @return null after {@code timeout} or an interrupt
   */
  @SuppressWarnings("ReferenceEquality") // Each failure has its own instance.
  <T> @Nullable T takeOrOpen(Supplier<@Nullable T> pool, Supplier<T> handshake, Duration timeout) {
    Failure earlierFailure = lastFailure;
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < timeout.toNanos()) {
      boolean acquired;
      try {
        acquired = permits.tryAcquire(POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        return null;
      }
      try {
        T link = pool.get();
        Failure failure = lastFailure;
        if (link != null) {
          return link;
        } else if (failure != null && failure != earlierFailure) {
          throw failure.exception();
        } else if (acquired) {
          return runHandshake(handshake);
        }
      } finally {
        if (acquired) {
          permits.release();
        }
      }
    }
    return null;
  }

  private <T> T runHandshake(Supplier<T> handshake) {
    try {
      return handshake.get();
    } catch (LinkException failure) {
      if (!Thread.currentThread().isInterrupted()) {
        lastFailure = new Failure(failure);
      }
      throw failure;
    }
  }
}
