package dev.lockstep.core.model;

/**
 * An entry in the timeline of a change or of the cluster.
 *
 * @param timestampMillis the wall clock of the command's sender, for display only
 */
public record TimelineEvent(long timestampMillis, Kind kind, long epoch, String detail) {
  /** Follows the shard and the term in the detail of an accepted data loss. */
  public static final String DATA_LOSS_TEXT = "the operator accepted the loss of writes";

  /** Ends that detail if the shard must exclude clients until {@link #formatRepair} follows. */
  public static final String PENDING_REPAIR_TEXT =
      "; clients wait until accept-data-loss has finished";

  public static String formatRepair(int shardId) {
    return "shard " + shardId + ": accept-data-loss has finished";
  }

  public boolean isDataLossOf(int shardId) {
    return detail.matches("shard " + shardId + ", term \\d+: " + DATA_LOSS_TEXT + ".*");
  }

  /** The transition that the event records. */
  public enum Kind {
    SUBMITTED,
    INTENTS_RECORDED,
    CONTROL,
    TAKEOVER,
    FAILOVER,
    REASSIGNED,
    VOTE_OPENED,
    DECIDED,
    FINISHED
  }
}
