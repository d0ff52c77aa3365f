package dev.lockstep.shard.replica;

import dev.lockstep.core.failover.Election;
import dev.lockstep.core.failover.ReplicaState;
import dev.lockstep.core.failover.ReplicaStatus;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.core.model.WalPosition;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Takes part in an election: detaches the local server and reports the end of its WAL. */
final class VoterRole extends ReplicaRole {
  private static final String UNVERIFIED_DISK =
      "this disk may have been rolled back, so the election may require every replica; start the"
          + " missing node, with an empty data directory if its disk is lost";

  /** Longer than the other replicas need for an election without this one. */
  private static final long ABSTENTION_MILLIS = 3 * Election.RESTARTED_VOTER_DELAY_MILLIS;

  private final boolean wasCaughtUp;
  private @Nullable String abstentionReason;
  private volatile @Nullable WalPosition position;
  private volatile boolean detached;

  /**
   * Creates the role without starting it.
   *
   * @param abstentionReason unless null, delays the vote, because this replica would otherwise win
   *     and fail again
   */
  VoterRole(
      ReplicaEnvironment environment,
      ShardPlacement placement,
      boolean wasCaughtUp,
      @Nullable String abstentionReason) {
    super(environment, placement);
    this.abstentionReason = abstentionReason;
    this.wasCaughtUp = wasCaughtUp && placement.findRestoreId().isEmpty();
  }

  @Override
  void runAttempt() throws IOException, InterruptedException {
    if (abstentionReason != null) {
      setProblem(abstentionReason + ", so it abstains for " + ABSTENTION_MILLIS + " ms");
      abstentionReason = null;
      sleepUnlessStopped(ABSTENTION_MILLIS);
    }
    if (placement.findRestoreId().filter(server.getRestoreStaging()::isStaged).isPresent()) {
      environment.fingerprint().invalidateFingerprint();
      server.stopImmediately();
      server.getRestoreStaging().installData();
    }
    position = StandbyDetacher.detachServer(environment);
    detached = true;
    logEvent("detached at " + Objects.requireNonNullElse(position, "no position: no data"));
    boolean verified = wasCaughtUp || environment.fingerprint().isVerified();
    setProblem(verified || position == null ? null : UNVERIFIED_DISK);
  }

  @Override
  boolean isCaughtUp() {
    return wasCaughtUp;
  }

  @Override
  ReplicaStatus getStatus() {
    ReplicaState state = detached ? ReplicaState.DETACHED : ReplicaState.STARTING;
    return environment.createStatus(
        placement.term(), state, position, wasCaughtUp, 0, 0, getProblem());
  }
}
