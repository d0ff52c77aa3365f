package dev.lockstep.core.model;

import dev.lockstep.core.OptionalField;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's aggregate of the latest shard reports. It is never stored.
 *
 * @param percent that of the slowest shard, from 0 to 100
 * @param etaSeconds null while the change is paused, or a shard's rate is unknown or zero
 * @param waitingFor the condition on which the next transition depends
 * @param slowestShards the unfinished shards with the lowest percentage, at most five
 * @param shards the latest report of each shard that has answered; empty unless requested
 * @param workPercent the completed share of the work of all shards, from 0 to 100
 * @param unknownShardIds the shards without a current report, which make percentages lower bounds
 * @param invalidRows the first rows whose correction the change awaits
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
    List<ShardReport> shards,
    @OptionalField double workPercent,
    @OptionalField List<Integer> unknownShardIds,
    @OptionalField List<InvalidRow> invalidRows) {
  /** A shard that is not READY yet. */
  public record SlowShard(
      int shardId, double percent, long remainingRows, @Nullable String waitingFor) {}
}
