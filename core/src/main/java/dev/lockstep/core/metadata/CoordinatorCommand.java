package dev.lockstep.core.metadata;

import dev.lockstep.core.OptionalField;
import dev.lockstep.core.TypeName;
import dev.lockstep.core.move.Reassignment;
import java.util.List;
import java.util.Map;

/** Commands on a change that require the current epoch. The result is ChangeResult or Rejected. */
public sealed interface CoordinatorCommand extends Command {
  long epoch();

  String changeId();

  long timestampMillis();

  /** Records the intents of a batch of shards. The plan that they share is stored once. */
  @TypeName("RecordIntents")
  record RecordIntents(long epoch, String changeId, List<Integer> shardIds, long timestampMillis)
      implements CoordinatorCommand {}

  /** Adds moves to the plan if that has {@code moveRevision}, and no vote has opened yet. */
  @TypeName("ReassignPartitions")
  record ReassignPartitions(
      long epoch,
      String changeId,
      int moveRevision,
      List<Reassignment> reassignments,
      long timestampMillis)
      implements CoordinatorCommand {}

  /** Opens the vote and freezes the partition set, for all members of a group. */
  @TypeName("OpenVote")
  record OpenVote(long epoch, String changeId, long timestampMillis)
      implements CoordinatorCommand {}

  /**
   * Writes COMMIT if the slot is empty, {@code voteAttempt} is open, and {@code yesVotes} contains
   * every shard id. For a change with moves it opens the handoff instead, until the epoch ends.
   *
   * @param otherYesVotes those of the other members of a group, by change id
   */
  @TypeName("DecideCommit")
  record DecideCommit(
      long epoch,
      String changeId,
      List<Integer> yesVotes,
      long timestampMillis,
      @OptionalField int voteAttempt,
      @OptionalField Map<String, List<Integer>> otherYesVotes)
      implements CoordinatorCommand {
    /** Creates the command for a change of one table. */
    public DecideCommit(
        long epoch,
        String changeId,
        List<Integer> yesVotes,
        long timestampMillis,
        int voteAttempt) {
      this(epoch, changeId, yesVotes, timestampMillis, voteAttempt, Map.of());
    }

    List<Integer> getYesVotes(String memberId) {
      return memberId.equals(changeId) ? yesVotes : otherYesVotes.getOrDefault(memberId, List.of());
    }
  }

  /** Writes ABORT if the slot is empty. */
  @TypeName("DecideAbort")
  record DecideAbort(long epoch, String changeId, String reason, long timestampMillis)
      implements CoordinatorCommand {}
}
