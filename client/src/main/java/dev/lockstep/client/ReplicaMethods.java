package dev.lockstep.client;

import dev.lockstep.core.failover.ReplicaProbe;
import dev.lockstep.rpc.RpcMethod;

/** The methods that every shard node serves, whatever the roles of its replicas. */
public final class ReplicaMethods {
  public static final RpcMethod<ReplicaProbe, ReplicaProbe.Response> PROBE =
      new RpcMethod<>("ProbeReplicas", ReplicaProbe.class, ReplicaProbe.Response.class);

  private ReplicaMethods() {}
}
