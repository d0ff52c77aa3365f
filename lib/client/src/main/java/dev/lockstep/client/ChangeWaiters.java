package dev.lockstep.client;

import dev.lockstep.common.NodeRole;
import dev.lockstep.rpc.RpcMethod;
import java.util.List;
import java.util.Set;

/** The clients of one gateway whose statements wait for the outcome of a change. */
public record ChangeWaiters(List<Long> clientIds) {
  /** Asked by the deadlock detection of a shard node. The request is that node's name. */
  public static final RpcMethod<String, ChangeWaiters> GET =
      new RpcMethod<>(
          "GetChangeWaiters", String.class, ChangeWaiters.class, Set.of(NodeRole.SHARD));
}
