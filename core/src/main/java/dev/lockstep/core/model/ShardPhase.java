package dev.lockstep.core.model;

/**
 * The state of one change on one shard. A shard passes through IDLE, COPYING, READY, PREPARED and
 * COMMITTED, or moves to ABORTED from any state before COMMITTED.
 */
public enum ShardPhase {
  IDLE,
  COPYING,
  READY,
  PREPARED,
  COMMITTED,
  ABORTED
}
