package dev.lockstep.gateway.session;

import dev.lockstep.wire.link.LinkException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Paces the retries of one operation, which hold a client through a failover. {@link
 * #RETRY_TIMEOUT} counts from the last contact with the shard that failed first, or from the
 * operation's start if that is later. It thus includes the detection of the failure, but no time in
 * which a long statement was executing. Not thread-safe.
 */
public final class Backoff {
  public static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);
  private static final long MAX_DELAY_MILLIS = 50;

  private final long deadlineNanos;
  private long delayMillis;

  Backoff(long startNanos, LinkException firstFailure) {
    long executionNanos = Math.max(0, firstFailure.getLastContactNanos() - startNanos);
    deadlineNanos = startNanos + executionNanos + RETRY_TIMEOUT.toNanos();
  }

  /** Waits before the next attempt; returns false once the hold timeout has elapsed. */
  public boolean awaitRetry() {
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(delayMillis));
    delayMillis = Math.min(MAX_DELAY_MILLIS, 2 * delayMillis + 1);
    return System.nanoTime() - deadlineNanos < 0;
  }
}
