package dev.lockstep.core.metadata;

import dev.lockstep.core.OptionalField;
import dev.lockstep.core.model.Change;
import java.util.Collections;
import java.util.List;

/**
 * An unfinished change with the state that only a coordinator requires.
 *
 * @param intentShardIds the shards that have an intent, ascending
 * @param startEpoch the epoch that recorded the first intent, or 0
 * @param voteOpenedAtMillis the quorum clock when the vote opened, or 0
 * @param voteAttempt the number of votes that were closed without a decision
 */
public record ActiveChange(
    Change change,
    List<Integer> intentShardIds,
    long startEpoch,
    long voteOpenedAtMillis,
    @OptionalField int voteAttempt) {
  public boolean hasIntent(int shardId) {
    return Collections.binarySearch(intentShardIds, shardId) >= 0;
  }

  ActiveChange withChange(Change newChange) {
    return new ActiveChange(newChange, intentShardIds, startEpoch, voteOpenedAtMillis, voteAttempt);
  }

  ActiveChange withVote(long openedAtMillis, int attempt) {
    return new ActiveChange(change, intentShardIds, startEpoch, openedAtMillis, attempt);
  }
}
