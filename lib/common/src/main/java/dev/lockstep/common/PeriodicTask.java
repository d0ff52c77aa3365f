package dev.lockstep.common;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a task on a virtual thread, after an interval or a trigger. A failure is logged. */
public final class PeriodicTask implements AutoCloseable {
  /** One iteration. */
  @FunctionalInterface
  public interface Body {
    void run() throws Exception;
  }

  private static final Logger LOG = LoggerFactory.getLogger(PeriodicTask.class);
  private static final long LOG_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

  private final Semaphore triggers = new Semaphore(0);
  private final Thread thread;
  private volatile boolean closed;

  /** Creates a task that does not run until {@link #start}. */
  public PeriodicTask(String name, Duration interval, Body body) {
    thread = Thread.ofVirtual().name(name).unstarted(() -> runLoop(name, interval, body));
  }

  public void start() {
    thread.start();
  }

  /** Requests an iteration that starts after this call. */
  public void trigger() {
    triggers.release();
  }

  private void runLoop(String name, Duration interval, Body body) {
    long nextLogNanos = System.nanoTime();
    for (long delayNanos = 0; !closed; delayNanos = interval.toNanos()) {
      try {
        if (triggers.tryAcquire(delayNanos, TimeUnit.NANOSECONDS)) {
          triggers.drainPermits();
        }
        body.run();
      } catch (InterruptedException _) {
        return;
      } catch (Exception failure) {
        if (!closed && System.nanoTime() - nextLogNanos >= 0) {
          nextLogNanos = System.nanoTime() + LOG_INTERVAL_NANOS;
          LOG.warn("{} failed and will be retried: {}", name, failure.toString());
        }
      }
    }
  }

  /** Interrupts the current iteration without waiting for it. */
  @Override
  public void close() {
    closed = true;
    thread.interrupt();
  }
}
