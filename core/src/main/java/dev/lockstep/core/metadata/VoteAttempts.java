package dev.lockstep.core.metadata;

import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.Outcome;
import dev.lockstep.core.model.ProtocolTimeouts;
import dev.lockstep.core.model.TimelineEvent;
import java.util.List;

/** Ends a vote that has no result. */
final class VoteAttempts {
  private VoteAttempts() {}

  /**
   * Returns the change to COPYING, which keeps its copies for another vote, or aborts it if none
   * may follow.
   */
  static CommandResult closeAttempt(
      MetadataState state, ActiveChange active, String cause, long timestampMillis) {
    int attemptCount = active.voteAttempt() + 1;
    if (attemptCount >= ProtocolTimeouts.MAX_VOTE_ATTEMPTS) {
      return DecisionSlot.writeOnce(
          state,
          active.change(),
          Outcome.ABORT,
          cause + " in " + attemptCount + " attempts",
          timestampMillis);
    }
    // CONTROL is a kind that nodes of the previous release can read.
    TimelineEvent event =
        state.createEvent(
            timestampMillis,
            TimelineEvent.Kind.CONTROL,
            "closed vote " + attemptCount + ": " + cause);
    return state.updateActiveMembers(
        active.change(),
        member ->
            member
                .withChange(member.change().withPhase(ChangePhase.COPYING).withEvent(event))
                .withVote(0, attemptCount)
                .withHandoff(0, List.of()));
  }
}
