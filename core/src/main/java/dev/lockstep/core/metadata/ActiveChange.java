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
 * @param submittedAtMillis the quorum clock at submission
 * @param voteOpenedAtMillis the quorum clock when the vote opened, or 0
 * @param voteAttempt the number of votes that were closed without a decision
 */
public record ActiveChange(
    Change change,
    List<Integer> intentShardIds,
    long startEpoch,
    long submittedAtMillis,
    long voteOpenedAtMillis,
    @OptionalField int voteAttempt) {
  public boolean hasIntent(int shardId) {
    return Collections.binarySearch(intentShardIds, shardId) >= 0;
  }

  ActiveChange withChange(Change newChange) {
    return new ActiveChange(
        newChange, intentShardIds, startEpoch, submittedAtMillis, voteOpenedAtMillis, voteAttempt);
  }
}
