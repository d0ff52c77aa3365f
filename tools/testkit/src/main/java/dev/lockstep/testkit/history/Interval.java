package dev.lockstep.testkit.history;

/** Two readings of the one monotonic clock that all clients share. */
public record Interval(long startNanos, long endNanos) {
  public static Interval ofElapsed(long startNanos) {
    return new Interval(startNanos, System.nanoTime());
  }

  boolean endsBefore(Interval other) {
    return endNanos < other.startNanos;
  }
}
