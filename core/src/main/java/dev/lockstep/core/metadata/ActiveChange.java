package dev.lockstep.core.metadata;

import dev.lockstep.core.OptionalField;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangePhase;
import java.util.Collections;
import java.util.List;

/**
 * An unfinished change with the state that only a coordinator requires.
 *
 * @param intentShardIds the shards that have an intent, ascending
 * @param startEpoch the epoch that recorded the first intent, or 0
 * @param voteOpenedAtMillis the quorum clock when the vote opened, or 0
 * @param voteAttempt the number of votes that were closed without a decision
 * @param handoffEpoch the epoch that counted every yes of this attempt of a change with moves, or 0
 * @param handedOffShardIds the sources that have sent their handoff vote in this attempt
 * @param decisionDeadlineMillis the quorum clock at which an undecided change aborts, or 0
 */
public record ActiveChange(
    Change change,
    List<Integer> intentShardIds,
    long startEpoch,
    long voteOpenedAtMillis,
    @OptionalField int voteAttempt,
    @OptionalField long handoffEpoch,
    @OptionalField List<Integer> handedOffShardIds,
    @OptionalField long decisionDeadlineMillis) {
  /** Creates the state before any handoff. */
  public ActiveChange(
      Change change,
      List<Integer> intentShardIds,
      long startEpoch,
      long voteOpenedAtMillis,
      int voteAttempt) {
    this(change, intentShardIds, startEpoch, voteOpenedAtMillis, voteAttempt, 0, List.of(), 0);
  }

  /** Returns whether the handoff votes of the sources would commit the change in {@code epoch}. */
  public boolean isHandoffOpen(long epoch) {
    return change.phase() == ChangePhase.VOTING && handoffEpoch == epoch;
  }

  public boolean hasIntent(int shardId) {
    return Collections.binarySearch(intentShardIds, shardId) >= 0;
  }

  ActiveChange withChange(Change newChange) {
    return new ActiveChange(
        newChange,
        intentShardIds,
        startEpoch,
        voteOpenedAtMillis,
        voteAttempt,
        handoffEpoch,
        handedOffShardIds,
        decisionDeadlineMillis);
  }

  ActiveChange withVote(long openedAtMillis, int attempt) {
    return new ActiveChange(
        change,
        intentShardIds,
        startEpoch,
        openedAtMillis,
        attempt,
        handoffEpoch,
        handedOffShardIds,
        decisionDeadlineMillis);
  }

  ActiveChange withHandoff(long epoch, List<Integer> shardIds) {
    return new ActiveChange(
        change,
        intentShardIds,
        startEpoch,
        voteOpenedAtMillis,
        voteAttempt,
        epoch,
        shardIds,
        decisionDeadlineMillis);
  }

  ActiveChange withDecisionDeadline(long deadlineMillis) {
    return new ActiveChange(
        change,
        intentShardIds,
        startEpoch,
        voteOpenedAtMillis,
        voteAttempt,
        handoffEpoch,
        handedOffShardIds,
        deadlineMillis);
  }
}
