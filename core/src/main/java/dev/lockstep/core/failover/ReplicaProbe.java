package dev.lockstep.core.failover;

import dev.lockstep.core.OptionalField;
import dev.lockstep.core.model.ShardPlacement;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Asks a shard node for the status of its replicas. Placements only move forward, so any node may
 * pass on those that it has read from the metadata.
 *
 * @param resigningShardIds shards whose primary must resign the term given in {@code placements}
 * @param measuresLoad whether the node must report its {@link HostLoad}
 * @param slowness set if the node must suspend bulk work
 */
public record ReplicaProbe(
    List<ShardPlacement> placements,
    List<Integer> resigningShardIds,
    @OptionalField boolean measuresLoad,
    @OptionalField @Nullable Slowness slowness) {
  public static final ReplicaProbe STATUS_ONLY = new ReplicaProbe(List.of(), List.of());

  public ReplicaProbe(List<ShardPlacement> placements, List<Integer> resigningShardIds) {
    this(placements, resigningShardIds, false, null);
  }

  /**
   * The replicas of one node.
   *
   * @param drained the node is to be the primary of no shard
   * @param isolated the node does not reach a metadata quorum
   * @param idleShardIds the shards whose primary is on this node and has no clients and no change
   */
  public record Response(
      List<ReplicaStatus> replicas,
      @OptionalField boolean drained,
      @OptionalField boolean isolated,
      @OptionalField List<Integer> idleShardIds,
      @OptionalField @Nullable HostReport host) {
    public Response(
        List<ReplicaStatus> replicas,
        boolean drained,
        boolean isolated,
        List<Integer> idleShardIds) {
      this(replicas, drained, isolated, idleShardIds, null);
    }

    public Response(List<ReplicaStatus> replicas, boolean drained, boolean isolated) {
      this(replicas, drained, isolated, List.of());
    }

    public Response(List<ReplicaStatus> replicas) {
      this(replicas, false, false);
    }

    public Optional<ReplicaStatus> findReplica(int shardId) {
      return replicas.stream().filter(replica -> replica.shardId() == shardId).findFirst();
    }
  }
}
