package dev.lockstep.shard.replica;

import dev.lockstep.postgres.server.ReplicationSource;
import dev.lockstep.postgres.server.TimelineFork;
import org.jspecify.annotations.Nullable;

/**
 * A primary's answer to a {@link StandbyRequest}. The standby's replication slot exists by then.
 *
 * @param flushedLsn a standby that reaches it has everything that it acknowledged in the past
 * @param hasOtherStandby whether another standby has every commit, so this one's data is redundant
 * @param fork WAL that a following standby must install first, because it would not request it
 */
public record StandbyPlan(
    Action action,
    ReplicationSource source,
    String systemIdentifier,
    long flushedLsn,
    boolean hasOtherStandby,
    @Nullable TimelineFork fork) {

  /** What the standby does before it streams. */
  public enum Action {
    FOLLOW,
    REWIND,
    CLONE
  }
}
