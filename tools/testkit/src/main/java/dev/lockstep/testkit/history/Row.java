package dev.lockstep.testkit.history;

/** The value of a key. */
public record Row(long key, long value) {
  /** The value that a delete writes, and that a read of a missing row returns. */
  public static final long ABSENT = -1;
}
