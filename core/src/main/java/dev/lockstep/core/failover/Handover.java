package dev.lockstep.core.failover;

import dev.lockstep.core.model.ShardPlacement;
import java.util.Set;

/**
 * The decision to replace a primary that still answers the coordinator.
 *
 * @param term the term to end
 * @param successors the standbys that the election prefers
 * @param deadlineMillis the time at which the election starts, if the primary has not resigned
 */
record Handover(long term, String reason, Set<String> successors, long deadlineMillis) {
  /** The cause may have ended if no election could start for this long. */
  private static final long MAX_DELAY_MILLIS = 10_000;

  boolean hasEnded(ShardPlacement placement, long nowMillis) {
    return placement.term() == term
        ? nowMillis - deadlineMillis > MAX_DELAY_MILLIS
        : placement.primary() != null;
  }
}
