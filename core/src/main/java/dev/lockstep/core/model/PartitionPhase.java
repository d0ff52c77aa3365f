package dev.lockstep.core.model;

/** The progress of one partition within a change. */
public enum PartitionPhase {
  PENDING,
  COPYING,
  INDEXING,
  CATCHING_UP,
  VERIFYING,
  READY
}
