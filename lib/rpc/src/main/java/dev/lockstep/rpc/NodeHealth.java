package dev.lockstep.rpc;

/** The reply of a node that has finished starting. */
public record NodeHealth(long pid, boolean leader, String dataDirectory) {
  /** The request is the name of the node. */
  public static final RpcMethod<String, NodeHealth> METHOD =
      new RpcMethod<>("GetHealth", String.class, NodeHealth.class);
}
