package dev.lockstep.core.model;

/** The position of a change in the commit protocol, as recorded in the metadata. */
public enum ChangePhase {
  /** Some shards have no intent yet. */
  SUBMITTED,
  /** Every shard has an intent. */
  COPYING,
  /** The vote is open and the partition set is frozen. */
  VOTING,
  /** The decision is written and shards are applying it. */
  APPLYING,
  /** Every shard has applied the decision or must do so before it serves again. */
  FINISHED
}
