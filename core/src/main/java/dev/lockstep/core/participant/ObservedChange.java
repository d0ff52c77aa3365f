package dev.lockstep.core.participant;

import dev.lockstep.core.model.ShardPhase;

/**
 * What a shard knows locally of one change.
 *
 * @param tableId 0 if the shard has seen no intent
 * @param phase the stored phase, or READY while a COPYING change could vote
 * @param marked whether the stored marker exists, which it does from Begin to the end of the
 *     cleanup
 * @param voteAttempt the stored attempt of a yes vote
 * @param coveredByView whether the view lists or requested the change; otherwise it says nothing
 *     about it
 * @param handedOff whether this source or an earlier primary may have sent the handoff vote of
 *     {@code voteAttempt}; it then does not serve the table
 * @param moveRevision that of the stored plan
 */
public record ObservedChange(
    String changeId,
    long tableId,
    long sourceVersion,
    ShardPhase phase,
    boolean marked,
    int voteAttempt,
    boolean coveredByView,
    boolean handedOff,
    int moveRevision) {
  /** Creates the observation of a shard that has neither moves nor handed off. */
  public ObservedChange(
      String changeId,
      long tableId,
      long sourceVersion,
      ShardPhase phase,
      boolean marked,
      int voteAttempt,
      boolean coveredByView) {
    this(changeId, tableId, sourceVersion, phase, marked, voteAttempt, coveredByView, false, 0);
  }

  boolean isRunning() {
    return marked && !ShardAction.CLEAN_UP.isLegalFrom(phase);
  }
}
