package dev.lockstep.sql.route;

import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * An {@code INSERT ... VALUES} on several shards that has neither ON CONFLICT nor RETURNING.
 *
 * @param lowerBounds those of the written partitions; the leaves of one range have the same
 * @param parts supplies one statement for each row if the rows differ only in their parameters, and
 *     otherwise one for each shard; in the order of the shard ids
 */
public record SplitInsert(Set<Long> lowerBounds, Supplier<List<ShardStatement>> parts) {}
