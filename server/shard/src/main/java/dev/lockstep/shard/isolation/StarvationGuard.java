package dev.lockstep.shard.isolation;

import java.time.Duration;

/**
 * Decides when bulk work needs normal priority. On a saturated machine a process with idle priority
 * hardly runs: its change would never finish, and clients would wait for the locks that it holds.
 * Not thread-safe.
 */
final class StarvationGuard {
  private static final Duration WINDOW = Duration.ofMillis(150);
  private static final Duration MIN_BOOST = Duration.ofSeconds(1);
  private static final Duration MAX_BOOST = Duration.ofSeconds(16);

  /** The work is starved if it gets less than this fraction of the processors that it could use, */
  private static final double MIN_DEMAND_FRACTION = 1.0 / 3;

  /**
   * and less than this fraction of the host's. Its processes also delay each other, and the relay
   * and replication that they cause take most of a small host. See journal/scheduled-profile.md.
   */
  private static final double MIN_HOST_FRACTION = 1.0 / 16;

  private final int processorCount;
  private long windowMillis;
  private long runnableMillis;
  private long cpuMillis;
  private long remainingBoostMillis;
  private long nextBoostMillis = MIN_BOOST.toMillis();

  StarvationGuard(int processorCount) {
    this.processorCount = processorCount;
  }

  /**
   * Records a sample of the isolated processes, and returns whether they need normal priority.
   *
   * @param usedMillis their CPU time in the last {@code elapsedMillis}
   */
  boolean pollStarved(long elapsedMillis, int runnableCount, long usedMillis) {
    if (remainingBoostMillis > 0) {
      remainingBoostMillis -= elapsedMillis;
      return remainingBoostMillis > 0;
    }
    windowMillis += elapsedMillis;
    runnableMillis += runnableCount * elapsedMillis;
    cpuMillis += usedMillis;
    if (windowMillis >= WINDOW.toMillis()) {
      if (runnableMillis >= windowMillis
          && cpuMillis < MIN_DEMAND_FRACTION * runnableMillis
          && cpuMillis < MIN_HOST_FRACTION * processorCount * windowMillis) {
        remainingBoostMillis = nextBoostMillis;
        nextBoostMillis = Math.min(MAX_BOOST.toMillis(), 2 * nextBoostMillis);
      } else {
        nextBoostMillis = Math.max(MIN_BOOST.toMillis(), nextBoostMillis - windowMillis);
      }
      windowMillis = 0;
      runnableMillis = 0;
      cpuMillis = 0;
    }
    return remainingBoostMillis > 0;
  }
}
