package dev.lockstep.core.model;

/** The progress of one partition within a change. */
public enum PartitionPhase {
  PENDING,
  COPYING,
  INDEXING,
  CATCHING_UP,
  VERIFYING,
  READY;

  /** Returns whether the partition's build has started and not ended. */
  public boolean isRunning() {
    return this != PENDING && this != READY;
  }
}
