package dev.lockstep.core.model;

import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a shard's hosts can offer to the builds of one change.
 *
 * @param hosts the machines of its replicas
 * @param processorCount that of its primary
 * @param stolenShare the share of the requested processor time that its primary does not receive
 * @param writesPerSecond the rows that clients write, in all tables
 * @param partitionWrites the same for its busiest partitions, by id
 * @param availableBytes what bulk work may still write to the fullest of the hosts
 * @param bytesPerRow the size of its partitions with their indexes, divided by their rows
 */
public record BuildLoad(
    Set<String> hosts,
    int processorCount,
    double stolenShare,
    double writesPerSecond,
    Map<Long, Double> partitionWrites,
    long availableBytes,
    double bytesPerRow,
    @Nullable Obstacle obstacle) {

  /** A condition under which no build should run on a shard. */
  public enum Obstacle {
    /** The snapshots of the builds keep frequently updated rows from being pruned. */
    HOT_ROWS,
    /** The builds wait for disk space. */
    DISK_SPACE
  }
}
