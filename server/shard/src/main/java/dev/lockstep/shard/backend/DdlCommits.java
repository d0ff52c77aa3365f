package dev.lockstep.shard.backend;

import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the commits of a primary that can contain clients' DDL. What was read from the catalog
 * within an <em>epoch</em> stays true until the next such commit begins. Thread-safe.
 */
public final class DdlCommits {
  private final AtomicLong begunCount = new AtomicLong();
  private final AtomicLong endedCount = new AtomicLong();

  /** Must precede the commit; {@link #endCommit} must follow it, also after a failure. */
  public void beginCommit() {
    begunCount.incrementAndGet();
  }

  public void endCommit() {
    endedCount.incrementAndGet();
  }

  /** Returns empty while a commit is running. */
  public OptionalLong findEpoch() {
    long epoch = endedCount.get();
    return isCurrent(epoch) ? OptionalLong.of(epoch) : OptionalLong.empty();
  }

  public boolean isCurrent(long epoch) {
    return begunCount.get() == epoch;
  }
}
