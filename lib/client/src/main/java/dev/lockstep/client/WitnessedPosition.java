package dev.lockstep.client;

/**
 * Lower bounds of the Raft term and the index of the last committed metadata entry. The index alone
 * is insufficient, because a deposed leader's uncommitted entries can exceed it.
 */
public record WitnessedPosition(long term, long index) {
  public static final WitnessedPosition NONE = new WitnessedPosition(0, 0);

  /** Creates a position with an unknown term. */
  public static WitnessedPosition ofIndex(long index) {
    return new WitnessedPosition(0, index);
  }

  public WitnessedPosition max(WitnessedPosition other) {
    return new WitnessedPosition(Math.max(term, other.term), Math.max(index, other.index));
  }
}
