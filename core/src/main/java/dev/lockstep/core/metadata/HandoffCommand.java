package dev.lockstep.core.metadata;

import dev.lockstep.core.TypeName;

/** Commands of a shard whose partitions move. The result is ChangeResult or Rejected. */
public sealed interface HandoffCommand extends Command {
  String changeId();

  int shardId();

  int voteAttempt();

  long timestampMillis();

  /**
   * States that the targets have replicated every row of the shard, which serves the table no
   * longer unless the attempt closes. The last such vote writes COMMIT.
   */
  @TypeName("CastHandoffVote")
  record CastHandoffVote(String changeId, int shardId, int voteAttempt, long timestampMillis)
      implements HandoffCommand {}

  /** Closes the attempt if it is still open, so that no vote of it can count afterwards. */
  @TypeName("CloseVote")
  record CloseVote(String changeId, int shardId, int voteAttempt, long timestampMillis)
      implements HandoffCommand {}
}
