package dev.lockstep.core.metadata;

import dev.lockstep.core.OptionalField;
import dev.lockstep.core.model.CoordinatorLease;

/** A constant-size view; {@code position} is the log index of the last applied command. */
public record MetadataSummary(
    long position,
    CoordinatorLease lease,
    long catalogVersion,
    int shardCount,
    @OptionalField long membershipVersion) {}
