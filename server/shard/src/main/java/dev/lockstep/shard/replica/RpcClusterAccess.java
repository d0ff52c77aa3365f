package dev.lockstep.shard.replica;

import dev.lockstep.client.MetadataClient;
import dev.lockstep.client.ReplicaMethods;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.core.failover.ReplicaProbe;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.PlacementCommand;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Membership;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.rpc.RpcClient;
import dev.lockstep.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Reaches the metadata group and other shard nodes by RPC. */
record RpcClusterAccess(RpcClient rpc, MetadataClient metadata) implements ClusterAccess {
  static final RpcMethod<StandbyRequest, StandbyPlan> PREPARE_STANDBY =
      new RpcMethod<>(
          "PrepareStandby", StandbyRequest.class, StandbyPlan.class, Set.of(NodeRole.SHARD));

  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  @Override
  public String getAddress(String nodeName) {
    NodeConfig node = rpc.getCluster().getNode(nodeName);
    return node.host() + ":" + node.basePort();
  }

  @Override
  public Membership getMembership() {
    return rpc.getCluster().membership();
  }

  @Override
  public ShardPlacement readPlacement(int shardId) {
    ShardPlacement placement =
        metadata.query(new Query.GetShardView(shardId, List.of())).placement();
    if (placement == null) {
      throw new IllegalStateException("no coordinator has initialized the topology yet");
    }
    return placement;
  }

  @Override
  public void executeCommand(PlacementCommand command) {
    if (metadata.execute(command) instanceof CommandResult.Rejected rejection) {
      throw new IllegalStateException(rejection.message());
    }
  }

  @Override
  public CompletableFuture<ReplicaProbe.Response> probeNode(String nodeName, ReplicaProbe probe) {
    return rpc.callAsync(nodeName, ReplicaMethods.PROBE, probe, TIMEOUT);
  }

  @Override
  public CompletableFuture<Duration> readLeaseAge(int shardId) {
    return metadata.readLeaseAge(shardId);
  }

  @Override
  public CompletableFuture<Boolean> reclaimWal(String nodeName, int shardId) {
    return rpc.callAsync(nodeName, WalReclaimer.RECLAIM_WAL, shardId, TIMEOUT);
  }

  @Override
  public StandbyPlan prepareStandby(String primary, StandbyRequest request) {
    return rpc.call(primary, PREPARE_STANDBY, request, TIMEOUT);
  }
}
