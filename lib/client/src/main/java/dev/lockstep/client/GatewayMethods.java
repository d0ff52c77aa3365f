package dev.lockstep.client;

import dev.lockstep.common.NodeRole;
import dev.lockstep.core.failover.GatewayProbe;
import dev.lockstep.rpc.RpcMethod;
import java.util.Set;

/** The methods that a gateway serves to the coordinator. */
public final class GatewayMethods {
  /** Responds at once, with the results of earlier checks. */
  public static final RpcMethod<GatewayProbe, GatewayProbe.Response> PROBE =
      new RpcMethod<>(
          "ProbeGateway",
          GatewayProbe.class,
          GatewayProbe.Response.class,
          Set.of(NodeRole.COORDINATOR));

  private GatewayMethods() {}
}
