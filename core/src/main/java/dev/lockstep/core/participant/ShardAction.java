package dev.lockstep.core.participant;

import dev.lockstep.core.model.ShardPhase;

/** A durable transition of one change on one shard. */
public enum ShardAction {
  BEGIN(ShardPhase.COPYING),
  DRAIN(ShardPhase.COPYING),
  PREPARE(ShardPhase.PREPARED),
  SWAP(ShardPhase.COMMITTED),
  /** From IDLE this only writes the tombstone that stops a late Begin. */
  ROLL_BACK(ShardPhase.ABORTED);

  private final ShardPhase targetPhase;

  ShardAction(ShardPhase targetPhase) {
    this.targetPhase = targetPhase;
  }

  public ShardPhase getTargetPhase() {
    return targetPhase;
  }

  /** Returns whether the transition is legal from {@code phase}. READY is stored as COPYING. */
  public boolean isLegalFrom(ShardPhase phase) {
    return switch (this) {
      case BEGIN -> phase == ShardPhase.IDLE;
      case DRAIN, PREPARE -> phase == ShardPhase.COPYING || phase == ShardPhase.READY;
      case SWAP -> phase == ShardPhase.PREPARED;
      case ROLL_BACK -> phase != ShardPhase.COMMITTED && phase != ShardPhase.ABORTED;
    };
  }
}
