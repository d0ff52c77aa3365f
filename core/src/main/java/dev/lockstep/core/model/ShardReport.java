package dev.lockstep.core.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A shard's account of one change. The phase PREPARED is a yes vote, so a shard reports PREPARED or
 * COMMITTED only after that state has replicated.
 *
 * @param failure if not null, a no vote with its reason
 * @param waitingFor what currently delays the shard, such as a lock or standby lag
 * @param requiresDrain whether direct clients may hold snapshots in which the copy lacks rows
 */
public record ShardReport(
    int shardId,
    String changeId,
    ShardPhase phase,
    @Nullable String failure,
    @Nullable String waitingFor,
    List<PartitionProgress> partitions,
    boolean requiresDrain) {
  /** Returns a report with no failure and no partition progress. */
  public static ShardReport of(int shardId, String changeId, ShardPhase phase) {
    return new ShardReport(shardId, changeId, phase, null, null, List.of(), false);
  }
}
