package dev.lockstep.common;

import java.time.Duration;

/** Blocks the calling thread until a condition holds. */
public final class Polling {
  /** A condition whose evaluation can fail with {@code E}. */
  @FunctionalInterface
  public interface Condition<E extends Exception> {
    boolean isSatisfied() throws E, InterruptedException;
  }

  private Polling() {}

  /**
   * Evaluates {@code condition} at least once, and again after each {@code interval}.
   *
   * @return false if it does not hold after {@code timeout}
   */
  public static <E extends Exception> boolean waitUntil(
      Duration timeout, Duration interval, Condition<E> condition) throws E, InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.isSatisfied()) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        return false;
      }
      Thread.sleep(interval);
    }
    return true;
  }
}
