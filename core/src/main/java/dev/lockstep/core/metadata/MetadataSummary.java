package dev.lockstep.core.metadata;

import dev.lockstep.core.OptionalField;
import dev.lockstep.core.model.CoordinatorLease;

/**
 * A constant-size view.
 *
 * @param position the log index of the last applied command
 * @param primariesHash of the terms and primaries of all shards; 0 from an earlier release
 */
public record MetadataSummary(
    long position,
    CoordinatorLease lease,
    long catalogVersion,
    int shardCount,
    @OptionalField long membershipVersion,
    @OptionalField long primariesHash) {}
