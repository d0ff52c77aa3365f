package dev.lockstep.rpc;

/** The kind of process that a node runs. */
public enum NodeRole {
  METADATA,
  COORDINATOR,
  SHARD,
  GATEWAY
}
