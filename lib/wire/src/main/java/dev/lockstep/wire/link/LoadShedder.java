package dev.lockstep.wire.link;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Decides when an overloaded queue refuses new requests. It never fails an accepted one.
 *
 * <p>A queue is overloaded if one {@link #WINDOW} of service does not complete the requests that it
 * had at the start. Only time near a departure is service, so a queue that waits for a swap or a
 * failover is not overloaded. An overloaded queue accepts the work of {@link #TARGET_DELAY}, until
 * a window passes without a refusal or without a departure. Thread-safe.
 */
public final class LoadShedder {
  private static final Duration WINDOW = Duration.ofSeconds(1);
  private static final Duration TARGET_DELAY = Duration.ofMillis(250);
  private static final Duration MAX_DEPARTURE_INTERVAL = Duration.ofMillis(250);

  /** A shorter queue is slow because of its requests, which a refusal would not accelerate. */
  private static final int MIN_CAPACITY = 256;

  private final String queueName;
  private final AtomicInteger requestCount = new AtomicInteger();
  private volatile int capacity = Integer.MAX_VALUE;
  private long capacityExpiryNanos;
  private long lastDepartureNanos;
  private long windowServiceNanos;
  private int windowInitialCount;
  private int windowDepartureCount;

  public LoadShedder(String queueName) {
    this.queueName = queueName;
  }

  /** Returns false if the request must be refused; otherwise its departure must be recorded. */
  public boolean tryAcceptRequest(long nowNanos) {
    if (requestCount.get() >= capacity && recordRefusal(nowNanos)) {
      return false;
    }
    acceptRequest();
    return true;
  }

  /** Counts a request that cannot be refused. */
  public void acceptRequest() {
    requestCount.incrementAndGet();
  }

  /** Returns false if the capacity has expired instead. */
  private synchronized boolean recordRefusal(long nowNanos) {
    if (nowNanos - capacityExpiryNanos >= 0) {
      capacity = Integer.MAX_VALUE;
      return false;
    }
    capacityExpiryNanos = lastDepartureNanos + WINDOW.toNanos();
    return true;
  }

  public synchronized void recordDepartures(int departureCount, long nowNanos) {
    int remainingCount = requestCount.addAndGet(-departureCount);
    windowDepartureCount += departureCount;
    windowServiceNanos +=
        Math.clamp(nowNanos - lastDepartureNanos, 0, MAX_DEPARTURE_INTERVAL.toNanos());
    lastDepartureNanos = nowNanos;
    if (windowServiceNanos < WINDOW.toNanos()) {
      return;
    }
    boolean overloaded = windowDepartureCount < windowInitialCount;
    if (overloaded) {
      capacityExpiryNanos = nowNanos + WINDOW.toNanos();
    }
    if (overloaded || capacity < Integer.MAX_VALUE) {
      capacity =
          Math.max(MIN_CAPACITY, windowDepartureCount / (int) WINDOW.dividedBy(TARGET_DELAY));
    }
    windowServiceNanos = 0;
    windowInitialCount = remainingCount;
    windowDepartureCount = 0;
  }

  public LinkException createRefusal() {
    return new LinkException(
        LinkException.Kind.OVERLOADED,
        queueName + " is overloaded: requests have waited for over " + WINDOW.toSeconds() + " s");
  }
}
