package dev.lockstep.core.failover;

import dev.lockstep.core.metadata.PlacementCommand.ElectionResult;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.core.model.WalPosition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses a primary that holds every acknowledged write.
 *
 * <p>An acknowledged write is on a majority, so a replica that is at least as advanced as a
 * detached majority has it. That argument fails for a voter on an old disk. A voter that is behind
 * its own recorded position therefore does not count, and the winner must reach the shard's
 * recorded position. Those positions lag, so a replica may be absent only if every write is on a
 * voter whose disk is {@linkplain ReplicaStatus#isVerified verified}.
 */
public final class Election {
  /** How long an election waits for the remaining replica before it trusts a restarted voter. */
  public static final long RESTARTED_VOTER_DELAY_MILLIS = 5_000;

  /** A primary whose commits have waited this long delays its vote, so that a standby can win. */
  public static final long ABSTAINING_COMMIT_DELAY_MILLIS = 10_000;

  private record Vote(String nodeName, WalPosition position, boolean caughtUp, boolean verified) {}

  private Election() {}

  /**
   * Returns the winner of the open election of {@code placement}, if the votes determine one.
   *
   * @param statuses the reports of the reachable replicas, by node name
   * @param majorityAgeMillis how long a majority of the replicas has been detached
   */
  public static Optional<ElectionResult> chooseWinner(
      ShardPlacement placement, Map<String, ReplicaStatus> statuses, long majorityAgeMillis) {
    return chooseWinner(placement, statuses, majorityAgeMillis, _ -> false);
  }

  /** Among running standbys that hold every write, prefers one whose node is not drained. */
  static Optional<ElectionResult> chooseWinner(
      ShardPlacement placement,
      Map<String, ReplicaStatus> statuses,
      long majorityAgeMillis,
      Predicate<String> isDrained) {
    List<Vote> votes = new ArrayList<>();
    for (String nodeName : placement.replicas()) {
      ReplicaStatus status = statuses.get(nodeName);
      if (status != null
          && isDetached(status, placement)
          && status.position() != null
          && status.position().isAtLeast(placement.getReplicaPosition(nodeName))) {
        votes.add(new Vote(nodeName, status.position(), status.caughtUp(), status.isVerified()));
      }
    }
    // A running standby needs no crash recovery. The stable sort keeps the order of preference.
    votes.sort(
        Comparator.<Vote, Boolean>comparing(vote -> !vote.caughtUp())
            .thenComparing(vote -> isDrained.test(vote.nodeName())));
    boolean allAnswered = countDetached(placement, statuses) == placement.replicas().size();
    boolean trustsRestartedVoters =
        votes.size() >= placement.getMajoritySize()
            && (allAnswered
                || (majorityAgeMillis >= RESTARTED_VOTER_DELAY_MILLIS
                    && hasVerifiedCopyOfEveryWrite(placement, votes)));
    for (Vote candidate : votes) {
      List<Vote> supporters =
          votes.stream().filter(vote -> candidate.position().isAtLeast(vote.position())).toList();
      // The last primary that served holds every write even if all other disks are empty.
      boolean servedLast = allAnswered && candidate.nodeName().equals(placement.replicatedBy());
      boolean holdsAllWrites =
          supporters.stream().filter(Vote::caughtUp).count() >= placement.getMajoritySize()
              || (supporters.size() == votes.size() && (trustsRestartedVoters || servedLast));
      if (holdsAllWrites && candidate.position().isAtLeast(placement.replicatedPosition())) {
        return Optional.of(
            new ElectionResult(
                placement.shardId(), placement.term(), candidate.nodeName(), candidate.position()));
      }
    }
    return Optional.empty();
  }

  /**
   * Returns the most advanced copy if every replica has answered and none provably holds every
   * write. Only an operator can end such an election.
   */
  public static Optional<ElectionResult> findUnprovenCopy(
      ShardPlacement placement, Map<String, ReplicaStatus> statuses) {
    if (placement.primary() != null
        || countDetached(placement, statuses) < placement.replicas().size()
        || chooseWinner(placement, statuses, RESTARTED_VOTER_DELAY_MILLIS).isPresent()) {
      return Optional.empty();
    }
    return statuses.entrySet().stream()
        .flatMap(
            entry ->
                Stream.ofNullable(entry.getValue().position())
                    .map(
                        position ->
                            new ElectionResult(
                                placement.shardId(), placement.term(), entry.getKey(), position)))
        .max(Comparator.comparing(ElectionResult::position));
  }

  private static boolean hasVerifiedCopyOfEveryWrite(ShardPlacement placement, List<Vote> votes) {
    List<String> verified = votes.stream().filter(Vote::verified).map(Vote::nodeName).toList();
    return verified.size() >= placement.getMajoritySize()
        || verified.stream().anyMatch(placement::hasReceivedEveryWrite);
  }

  static long countDetached(ShardPlacement placement, Map<String, ReplicaStatus> statuses) {
    return statuses.values().stream().filter(status -> isDetached(status, placement)).count();
  }

  private static boolean isDetached(ReplicaStatus status, ShardPlacement placement) {
    return status.term() == placement.term() && status.state() == ReplicaState.DETACHED;
  }
}
