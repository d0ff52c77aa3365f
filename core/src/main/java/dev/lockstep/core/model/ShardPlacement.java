package dev.lockstep.core.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The replica set of one shard.
 *
 * @param replicas names of the nodes that host a copy, the preferred primary first
 * @param primary the node that may serve in {@code term}, or null during a failover
 * @param term raised by every failover
 * @param replicatedPosition a WAL position known to be replicated; the witness against an old disk
 * @param timeline the PostgreSQL timeline of the primary
 */
public record ShardPlacement(
    int shardId,
    List<String> replicas,
    @Nullable String primary,
    long term,
    long replicatedPosition,
    int timeline) {}
