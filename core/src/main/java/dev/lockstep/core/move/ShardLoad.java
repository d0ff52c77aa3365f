package dev.lockstep.core.move;

import java.util.Collections;
import java.util.Set;

/**
 * The capacity and the load of a shard.
 *
 * @param hosts the machines of its replicas
 * @param processorCount that of the smallest of them
 * @param bytes the size of its partitions of the changed table
 */
public record ShardLoad(
    int shardId, Set<String> hosts, int processorCount, double writesPerSecond, long bytes) {
  boolean sharesHost(ShardLoad other) {
    return !Collections.disjoint(hosts, other.hosts);
  }
}
