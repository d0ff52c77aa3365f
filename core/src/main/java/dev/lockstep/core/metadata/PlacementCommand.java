package dev.lockstep.core.metadata;

import java.util.List;

/** Commands on the replica sets of shards. */
public sealed interface PlacementCommand extends Command {
  /**
   * Creates the topology if none exists.
   *
   * @param replicaSets for each shard id, the node names with the preferred primary first
   */
  record InitializeTopology(List<List<String>> replicaSets) implements PlacementCommand {}
}
