package dev.lockstep.core.move;

import java.util.Collections;
import java.util.Set;

/**
 * The capacity and the load of a shard.
 *
 * @param hosts the machines of its replicas
 * @param processorCount that of the smallest of them
 * @param speed see {@link HostSpeed#computeSpeed}
 * @param bytes the size of its partitions of the changed table
 * @param availableBytes what the fullest of its hosts has left after the local builds, their WAL
 *     and the reserve
 */
public record ShardLoad(
    int shardId,
    Set<String> hosts,
    int processorCount,
    double speed,
    double writesPerSecond,
    long bytes,
    long availableBytes) {
  double getCapacity() {
    return processorCount * speed;
  }

  boolean sharesHost(ShardLoad other) {
    return !Collections.disjoint(hosts, other.hosts);
  }
}
