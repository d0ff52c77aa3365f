package dev.lockstep.client;

import dev.lockstep.common.NodeRole;
import dev.lockstep.rpc.RpcMethod;
import java.util.List;
import java.util.Set;

/** The method with which a coordinator prepares the moves that it adds to a running change. */
public final class OfferMethods {
  /** Describes, without effect, those of the requested partitions that another shard can build. */
  public static final RpcMethod<OfferRequest, MoveMethods.PartitionLoads> OFFER_PARTITIONS =
      new RpcMethod<>(
          "OfferPartitions",
          OfferRequest.class,
          MoveMethods.PartitionLoads.class,
          Set.of(NodeRole.COORDINATOR));

  private OfferMethods() {}

  public record OfferRequest(int shardId, String changeId, List<Long> partitionIds) {}
}
