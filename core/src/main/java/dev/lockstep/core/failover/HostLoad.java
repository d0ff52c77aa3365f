package dev.lockstep.core.failover;

/**
 * What a node currently receives from its host, and what that host has to spare. A host must have
 * spare capacity throughout the last second, because the samples of two nodes are not simultaneous.
 */
public record HostLoad(Processors processors, Disk disk) {
  /** A disk that delivers this much is busy, not slow. */
  static final double MIN_HEALTHY_BYTES_PER_SECOND = 48 << 20;

  /**
   * The processors of a host.
   *
   * @param waitingThreads the mean number of the agent's threads that wait for a processor
   * @param runningThreads the mean number of them that run
   * @param usedCores the processors that the agent and its servers use; {@code count} if that is
   *     unknown
   * @param minIdleCores the fewest idle processors in the last second
   */
  public record Processors(
      int count,
      double waitingThreads,
      double runningThreads,
      double usedCores,
      double minIdleCores) {
    /** A node that its clients overload, or that has lost half of its host, still uses more. */
    boolean isStarved() {
      return waitingThreads >= Math.max(0.5, 2 * runningThreads) && usedCores < count / 4.0;
    }

    /** A saturated machine has no idle processors to offer to another of its nodes. */
    boolean canRelieve(Processors starved) {
      return minIdleCores >= Math.max(count / 4.0, 3 * starved.usedCores)
          && 4 * waitingThreads <= starved.waitingThreads;
    }
  }

  /**
   * The device of a node's data directory.
   *
   * @param flushMillis the duration of the latest flush of one block, or its age if that is longer
   * @param maxFlushMillis the highest such value in the last second
   * @param bytesPerSecond the recent throughput, in which a small read counts as 64 KiB; negative
   *     if it is unknown
   */
  public record Disk(double flushMillis, double maxFlushMillis, double bytesPerSecond) {
    boolean isSlow() {
      return flushMillis >= 40
          && bytesPerSecond >= 0
          && bytesPerSecond < MIN_HEALTHY_BYTES_PER_SECOND;
    }

    boolean canRelieve(Disk slow) {
      return 8 * maxFlushMillis <= slow.flushMillis;
    }
  }
}
