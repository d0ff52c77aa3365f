package dev.lockstep.core.coordinator;

import dev.lockstep.core.model.ShardReport;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the lease holder has learned about one change outside the metadata.
 *
 * @param reports the latest report of each shard, in order of id; IDLE until the shard answers
 * @param intentFailure if not null, a description of an intent batch that exhausted its retries
 * @param millisSinceDecision the monotonic time since this holder first read the decision
 */
record ChangeObservations(
    List<ShardReport> reports,
    Set<Integer> unreachableShardIds,
    @Nullable String intentFailure,
    long millisSinceDecision) {
  ShardReport getReport(int shardId) {
    return reports.get(findIndex(reports, shardId));
  }

  /** The index is below {@code shardId} by the number of removed shards with a lower id. */
  static int findIndex(List<ShardReport> reports, int shardId) {
    int index = Math.min(shardId, reports.size() - 1);
    while (reports.get(index).shardId() != shardId) {
      index--;
    }
    return index;
  }
}
