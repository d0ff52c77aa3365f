package dev.lockstep.testkit.chaos;

import java.time.Duration;

/**
 * The parameters of a run.
 *
 * @param seed selects the operations, changes and faults; their interleaving is not reproducible
 * @param duration faults continue until it has passed and {@code minChangeCount} changes have ended
 * @param outageInterval the time between two changes that lose a shard until they end
 * @param limitsResources whether processors are starved, and disks slowed and filled
 */
public record ChaosSettings(
    long seed,
    Duration duration,
    Duration outageInterval,
    int minChangeCount,
    int shardCount,
    int partitionCount,
    boolean limitsResources) {
  private static final int MAX_PARTITION_COUNT = 10_000;

  public ChaosSettings {
    if (partitionCount < 1 || partitionCount > MAX_PARTITION_COUNT) {
      throw new IllegalArgumentException(
          "the partition count must be from 1 to "
              + MAX_PARTITION_COUNT
              + ", not "
              + partitionCount);
    }
  }
}
