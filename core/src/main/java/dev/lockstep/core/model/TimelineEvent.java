package dev.lockstep.core.model;

/**
 * An entry in the timeline of a change or of the cluster.
 *
 * @param timestampMillis the wall clock of the command's sender, for display only
 */
public record TimelineEvent(long timestampMillis, Kind kind, long epoch, String detail) {
  /** The transition that the event records. */
  public enum Kind {
    SUBMITTED,
    INTENTS_RECORDED,
    CONTROL,
    TAKEOVER,
    FAILOVER,
    VOTE_OPENED,
    DECIDED,
    FINISHED
  }
}
