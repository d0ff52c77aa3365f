package dev.lockstep.core.coordinator;

import java.util.List;

/** The next metadata transition of a change, or the reason why none is due. */
sealed interface Transition {
  record RecordIntents() implements Transition {}

  record OpenVote() implements Transition {}

  record Commit() implements Transition {}

  record Abort(String reason) implements Transition {}

  record Finish() implements Transition {}

  /**
   * No transition is due until {@code condition} holds, on {@code shardIds} if there are any.
   *
   * @param drainsSnapshots whether the shards must drain their old snapshots meanwhile
   */
  record Wait(String condition, List<Integer> shardIds, boolean drainsSnapshots)
      implements Transition {
    public Wait(String condition, List<Integer> shardIds) {
      this(condition, shardIds, false);
    }
  }
}
