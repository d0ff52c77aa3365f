package dev.lockstep.core.coordinator;

import dev.lockstep.core.model.ShardReport;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the lease holder has learned about one change outside the metadata.
 *
 * @param reports the latest report of each shard, by shard id; IDLE until the shard answers
 * @param intentFailure if not null, a description of an intent batch that exhausted its retries
 * @param millisSinceDecision the monotonic time since this holder first read the decision
 */
record ChangeObservations(
    List<ShardReport> reports,
    Set<Integer> unreachableShardIds,
    @Nullable String intentFailure,
    long millisSinceDecision) {}
