package dev.lockstep.core.failover;

import dev.lockstep.core.OptionalField;
import dev.lockstep.core.model.WalPosition;
import org.jspecify.annotations.Nullable;

/**
 * A node's report on one of its replicas.
 *
 * @param term the replica serves no client in any earlier term
 * @param position the end of the WAL when DETACHED; otherwise a replicated position on its disk,
 *     when STREAMING or PRIMARY
 * @param caughtUp whether the replica caught up with a primary after it last started, which proves
 *     that it does not run on an old disk
 * @param queryDelayMillis how long a primary's PostgreSQL has left a trivial query unanswered
 * @param commitDelayMillis how long a primary has waited for a commit to replicate
 * @param problem why the replica makes no progress
 * @param disk null for an external server
 * @param walSilenceMillis at least the time since a standby heard from its primary; null if unknown
 */
public record ReplicaStatus(
    int shardId,
    long term,
    ReplicaState state,
    boolean hasData,
    @Nullable WalPosition position,
    boolean caughtUp,
    long queryDelayMillis,
    long commitDelayMillis,
    @Nullable String problem,
    @Nullable Disk disk,
    @OptionalField @Nullable Long walSilenceMillis) {

  public ReplicaStatus(
      int shardId,
      long term,
      ReplicaState state,
      boolean hasData,
      @Nullable WalPosition position,
      boolean caughtUp,
      long queryDelayMillis,
      long commitDelayMillis,
      @Nullable String problem,
      @Nullable Disk disk) {
    this(
        shardId,
        term,
        state,
        hasData,
        position,
        caughtUp,
        queryDelayMillis,
        commitDelayMillis,
        problem,
        disk,
        null);
  }

  public ReplicaStatus withWalSilence(long millis) {
    return new ReplicaStatus(
        shardId,
        term,
        state,
        hasData,
        position,
        caughtUp,
        queryDelayMillis,
        commitDelayMillis,
        problem,
        disk,
        millis);
  }

  /**
   * The volume of a replica.
   *
   * @param verified whether evidence outside the data shows that it was not rolled back
   */
  public record Disk(long freeBytes, boolean verified) {}

  /** Returns whether this is a standby that has caught up and streams in {@code currentTerm}. */
  boolean isStreamingIn(long currentTerm) {
    return caughtUp && term == currentTerm && state == ReplicaState.STREAMING;
  }

  /** Returns whether the replica provably still has every write that it acknowledged. */
  public boolean isVerified() {
    return caughtUp || (disk != null && disk.verified());
  }
}
