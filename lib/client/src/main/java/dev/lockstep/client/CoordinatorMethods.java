package dev.lockstep.client;

import dev.lockstep.common.NodeRole;
import dev.lockstep.core.model.ChangeProgress;
import dev.lockstep.rpc.RpcMethod;
import java.util.Set;

/** The methods of the coordinator that holds the lease. Any other candidate declines them. */
public final class CoordinatorMethods {
  /** Declined for a change that has finished or that the holder has not read yet. */
  public static final RpcMethod<ProgressRequest, ChangeProgress> GET_PROGRESS =
      new RpcMethod<>(
          "GetProgress",
          ProgressRequest.class,
          ChangeProgress.class,
          Set.of(NodeRole.GATEWAY, NodeRole.SHARD));

  private CoordinatorMethods() {}

  /** With {@code includeShards}, the response carries the phase of every partition. */
  public record ProgressRequest(String changeId, boolean includeShards) {}
}
