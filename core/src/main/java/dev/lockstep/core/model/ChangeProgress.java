package dev.lockstep.core.model;

import dev.lockstep.core.OptionalField;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's aggregate of the latest shard reports. It is never stored.
 *
 * @param percent that of the slowest shard, from 0 to 100
 * @param etaSeconds null if that of any shard is
 * @param waitingFor the condition on which the next transition depends
 * @param slowestShards at most five unfinished shards: first those without an ETA, then those that
 *     will end last
 * @param shards the latest report of each shard that has answered; empty unless requested
 * @param workPercent the completed share of the work of all shards, from 0 to 100
 * @param unknownShardIds the shards without a current report, which make percentages lower bounds
 * @param invalidRows the first rows whose correction the change awaits
 * @param condition null from a coordinator of an earlier release
 * @param retainedBytes the sum of {@link ShardReport#retainedBytes}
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
    @OptionalField List<InvalidRow> invalidRows,
    @OptionalField @Nullable Condition condition,
    @OptionalField long retainedBytes) {
  /** Whether a change advances by itself, and if not, why. The first that applies is reported. */
  public enum Condition {
    PAUSED,
    OUTSIDE_WINDOW,
    /** A copy waits for the correction of rows that the new schema rejects. */
    INVALID_ROWS,
    /** A partition grows at least as fast as it is copied. */
    NOT_CONVERGING,
    BUILDING,
    /** Every shard is ready, and the vote waits for the cutover command. */
    POSTPONED,
    /** Every shard is ready, and the vote is about to open, is open or is being applied. */
    FINISHING
  }

  /**
   * A shard that is not READY yet.
   *
   * @param etaSeconds null if the shard is suspended, does not converge, awaits the correction of
   *     rows, or has made no progress for longer than its estimate
   * @param reason what the shard is doing and what slows it, including {@code waitingFor}; null
   *     from a coordinator of an earlier release
   */
  public record SlowShard(
      int shardId,
      double percent,
      long remainingRows,
      @Nullable String waitingFor,
      @OptionalField double rowsPerSecond,
      @OptionalField @Nullable Long etaSeconds,
      @OptionalField @Nullable String reason) {}
}
