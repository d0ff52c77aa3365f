package dev.lockstep.core.participant;

import dev.lockstep.core.model.ShardPhase;
import org.jspecify.annotations.Nullable;

/**
 * An operation of one change on one shard. To add one, give it its phases here, a rule in {@link
 * TablePlanner} and a case in the agent's executor.
 */
public enum ShardAction {
  BEGIN(ShardPhase.COPYING),
  /** Adopts the moves that the coordinator has added, or given another target. */
  REVISE_MOVES(ShardPhase.COPYING),
  DRAIN(ShardPhase.COPYING),
  PREPARE(ShardPhase.PREPARED),
  /** A source stops serving the table, drains into its targets, and sends its handoff vote. */
  HAND_OFF(ShardPhase.PREPARED),
  /** A source that may have handed off asks the metadata to close the attempt. */
  CLOSE_VOTE(ShardPhase.PREPARED),
  /** Takes back the yes of a vote that was closed without a decision. */
  WITHDRAW(ShardPhase.COPYING),
  SWAP(ShardPhase.COMMITTED),
  /** From IDLE this only writes the tombstone that stops a late Begin. */
  ROLL_BACK(ShardPhase.ABORTED),
  /** Drops the change's objects and removes its marker. The phase stays. */
  CLEAN_UP(null);

  private final @Nullable ShardPhase targetPhase;

  ShardAction(@Nullable ShardPhase targetPhase) {
    this.targetPhase = targetPhase;
  }

  /** Returns the stored phase after this action has run in {@code phase}. */
  public ShardPhase getTargetPhase(ShardPhase phase) {
    return targetPhase == null ? phase : targetPhase;
  }

  /** Returns whether the action brings a change closer to its vote. */
  public boolean precedesVote() {
    return this == BEGIN
        || this == REVISE_MOVES
        || this == DRAIN
        || this == PREPARE
        || this == HAND_OFF;
  }

  /** Returns whether the transition is legal from {@code phase}. READY is stored as COPYING. */
  public boolean isLegalFrom(ShardPhase phase) {
    return switch (this) {
      case BEGIN -> phase == ShardPhase.IDLE;
      case REVISE_MOVES, DRAIN, PREPARE -> phase == ShardPhase.COPYING || phase == ShardPhase.READY;
      case CLEAN_UP -> phase == ShardPhase.COMMITTED || phase == ShardPhase.ABORTED;
      case HAND_OFF, CLOSE_VOTE, WITHDRAW, SWAP -> phase == ShardPhase.PREPARED;
      case ROLL_BACK -> phase != ShardPhase.COMMITTED && phase != ShardPhase.ABORTED;
    };
  }
}
