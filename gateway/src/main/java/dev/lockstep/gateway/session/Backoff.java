package dev.lockstep.gateway.session;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Paces the retries of one operation, which hold a client through a failover. Not thread-safe. */
public final class Backoff {
  public static final Duration HOLD_TIMEOUT = Duration.ofSeconds(30);
  private static final long MAX_DELAY_MILLIS = 50;

  private final long deadlineNanos = System.nanoTime() + HOLD_TIMEOUT.toNanos();
  private long delayMillis;

  /** Waits before the next attempt; returns false once the hold timeout has elapsed. */
  public boolean awaitRetry() {
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(delayMillis));
    delayMillis = Math.min(MAX_DELAY_MILLIS, 2 * delayMillis + 1);
    return System.nanoTime() - deadlineNanos < 0;
  }
}
