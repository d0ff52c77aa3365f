package dev.lockstep.core.model;

import java.util.List;

/**
 * The scope of a change that rebuilds partitions and keeps the schema. Clients cannot tell a
 * rebuilt partition from its predecessor, so each shard replaces its partitions one at a time
 * before it votes. The COMMIT publishes no schema version, and an ABORT keeps the finished ones.
 *
 * @param partitionNames the leaf partitions to rebuild; empty for all
 */
public record Repack(List<String> partitionNames) {
  public boolean includesPartition(String name) {
    return partitionNames.isEmpty() || partitionNames.contains(name);
  }
}
