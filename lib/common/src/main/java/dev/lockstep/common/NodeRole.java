package dev.lockstep.common;

/** The kind of process that a node runs. */
public enum NodeRole {
  METADATA,
  COORDINATOR,
  SHARD,
  GATEWAY
}
