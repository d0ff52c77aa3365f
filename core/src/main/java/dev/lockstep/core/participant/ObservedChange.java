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
 */
public record ObservedChange(
    String changeId,
    long tableId,
    long sourceVersion,
    ShardPhase phase,
    boolean marked,
    int voteAttempt,
    boolean coveredByView) {
  boolean isRunning() {
    return marked && !ShardAction.CLEAN_UP.isLegalFrom(phase);
  }
}
