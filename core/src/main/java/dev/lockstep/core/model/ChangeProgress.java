package dev.lockstep.core.model;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's aggregate of the latest shard reports. It is never stored.
 *
 * @param percent from 0 to 100
 * @param etaSeconds null while the rate is unknown or zero
 * @param waitingFor the condition on which the next transition depends
 * @param slowestShards the unfinished shards with the most remaining rows, at most five
 * @param shards the latest report of each shard that has answered; empty unless requested
 */
public record ChangeProgress(
    String changeId,
    double percent,
    long copiedRows,
    long totalRows,
    double rowsPerSecond,
    @Nullable Long etaSeconds,
    String waitingFor,
    Map<ShardPhase, Integer> shardCounts,
    List<SlowShard> slowestShards,
    List<ShardReport> shards) {
  /** A shard that is not READY yet. */
  public record SlowShard(
      int shardId, double percent, long remainingRows, @Nullable String waitingFor) {}
}
