package dev.lockstep.shard.replica;

import dev.lockstep.core.failover.ReplicaProbe;
import dev.lockstep.core.metadata.PlacementCommand;
import dev.lockstep.core.model.ShardPlacement;
import java.util.concurrent.CompletableFuture;

/** A replica's calls to other nodes. Every method throws an unchecked exception on failure. */
public interface ClusterAccess {
  /** Reads a placement linearizably. */
  ShardPlacement readPlacement(int shardId);

  /** Advances the witness of a shard, if it is still in the term of {@code position}. */
  void recordPosition(PlacementCommand.ReplicatedPosition position);

  CompletableFuture<ReplicaProbe.Response> probeNode(String nodeName, ReplicaProbe probe);

  StandbyPlan prepareStandby(String primary, StandbyRequest request);
}
