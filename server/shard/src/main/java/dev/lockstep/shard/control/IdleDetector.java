package dev.lockstep.shard.control;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Decides whether a primary has had neither clients nor other work recently. Thread-safe. */
final class IdleDetector {
  static final Duration IDLE_DELAY = Duration.ofSeconds(10);

  private final LongSupplier nanoClock;
  private volatile boolean activityPending;
  private long lastActivityNanos;

  IdleDetector(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    lastActivityNanos = nanoClock.getAsLong();
  }

  /** Called for every statement, so it reads no clock, and writes at most once per poll. */
  void recordActivity() {
    if (!activityPending) {
      activityPending = true;
    }
  }

  /** Returns whether no poll within {@link #IDLE_DELAY} has found recorded activity. */
  synchronized boolean pollIdle() {
    long nowNanos = nanoClock.getAsLong();
    if (activityPending) {
      activityPending = false;
      lastActivityNanos = nowNanos;
    }
    return nowNanos - lastActivityNanos >= IDLE_DELAY.toNanos();
  }
}
