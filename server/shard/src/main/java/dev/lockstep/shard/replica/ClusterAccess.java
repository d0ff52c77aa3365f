package dev.lockstep.shard.replica;

import dev.lockstep.core.failover.ReplicaProbe;
import dev.lockstep.core.metadata.PlacementCommand;
import dev.lockstep.core.model.Membership;
import dev.lockstep.core.model.ShardPlacement;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** A replica's calls to other nodes. Every method throws an unchecked exception on failure. */
public interface ClusterAccess {
  /** Returns the host and port of a node, as known to this node. Does not block. */
  String getAddress(String nodeName);

  /** Returns the membership that this node has adopted. Does not block. */
  Membership getMembership();

  /** Reads a placement linearizably. */
  ShardPlacement readPlacement(int shardId);

  /** Returns once the metadata has accepted {@code command}. */
  void executeCommand(PlacementCommand command);

  /** Asks every metadata replica for the time since the shard last requested a serving lease. */
  CompletableFuture<Duration> readLeaseAge(int shardId);

  CompletableFuture<ReplicaProbe.Response> probeNode(String nodeName, ReplicaProbe probe);

  /** Asks a node to shrink its WAL. The result tells whether it may yet free some. */
  CompletableFuture<Boolean> reclaimWal(String nodeName, int shardId);

  StandbyPlan prepareStandby(String primary, StandbyRequest request);
}
