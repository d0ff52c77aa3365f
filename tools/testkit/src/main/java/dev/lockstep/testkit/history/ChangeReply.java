package dev.lockstep.testkit.history;

import dev.lockstep.core.OptionalField;
import dev.lockstep.core.model.ChangeGroup;
import dev.lockstep.core.model.Retention;
import java.util.List;

/**
 * One answer to a submission, control command or status request.
 *
 * @param number increases with each submission; the schema of the change returns it in every row
 * @param voting whether the reported phase was the vote or a later one
 * @param reason the cause of REFUSED or ABORTED, and otherwise empty
 * @param tableCount 0 if the reply names no table
 */
public record ChangeReply(
    long number,
    Scenario scenario,
    Interval interval,
    State state,
    boolean voting,
    String strategy,
    String reason,
    @OptionalField int tableCount) {
  /** What the operator does. */
  public enum Scenario {
    /** Requests a rewrite by throttled copy. */
    REWRITE,
    /** Requests a change that needs no rewrite, with the strategy {@code auto}. */
    NO_REWRITE,
    /** Adds a constraint that one row violates. */
    INVALID,
    /** Cancels after a random delay. */
    CANCELLED,
    /** Postpones the cutover until a COMPETING change has been submitted. */
    POSTPONED,
    COMPETING,
    /** Moves one partition, and leaves the schema as it is. */
    MOVE,
    /** Rebuilds the table or one partition, and leaves the schema as it is. */
    REPACK,
    /** Like REWRITE or NO_REWRITE, with a retention. The next number is that of its reverse. */
    RETAINED,
    /** Requests the revert of the previous change, which returns to the marker before that. */
    REVERT,
    /** Cancels the reverse of the previous change. */
    RETENTION_CANCELLED,
    /** Postpones the cutover, and removes a shard until the change has ended. */
    SHARD_LOST,
    /** As SHARD_LOST, but requests the cutover before the coordinator has noticed the loss. */
    VOTE_LOST;

    public boolean altersSchema() {
      return this != MOVE && this != REPACK;
    }

    public boolean isReverse() {
      return this == REVERT || this == RETENTION_CANCELLED;
    }

    public boolean losesShard() {
      return this == SHARD_LOST || this == VOTE_LOST;
    }
  }

  /** The reported state. */
  public enum State {
    REFUSED,
    RUNNING,
    COMMITTED,
    ABORTED,
    UNKNOWN
  }

  /** Returns the ids under which the shards know the change. */
  public List<String> listMemberIds() {
    List<String> ids =
        ChangeGroup.createChangeIds(
            formatId(scenario.isReverse() ? number - 1 : number), Math.max(tableCount, 1));
    return scenario.isReverse() ? ids.stream().map(Retention::getReverseId).toList() : ids;
  }

  public static String formatId(long number) {
    return "chaos-" + number;
  }

  public boolean isShardTimeout() {
    return state == State.ABORTED && reason.contains("had no reachable primary for");
  }

  public boolean isVoteTimeout() {
    return state == State.ABORTED && reason.contains("did not vote within");
  }

  public boolean isInterruptedVoteTimeout() {
    return state == State.ABORTED && reason.contains("no vote succeeded within");
  }

  public boolean isFinal() {
    return state != State.RUNNING && state != State.UNKNOWN;
  }
}
