package dev.lockstep.metadata;

import dev.lockstep.client.WitnessedPosition;
import dev.lockstep.core.OptionalField;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * What a restarted replica has learned about the group, and the rules that follow from it.
 *
 * @param diskReplaced whether the local files are known not to be those that the replica last wrote
 * @param peers the other replicas that answered
 * @param witnessedPositions the answers of shard nodes
 * @param waitedMillis how long a majority of the replicas has been answering
 */
record ReplicaSurvey(
    int replicaCount,
    Status local,
    boolean diskReplaced,
    List<Status> peers,
    int witnessCount,
    List<WitnessedPosition> witnessedPositions,
    long waitedMillis) {
  /** How long a bare majority waits for another replica before it relies on the witnesses. */
  static final long PEER_TIMEOUT_MILLIS = 3_000;

  /** How long replicas with data wait for half of the witnesses. */
  static final long WITNESS_TIMEOUT_MILLIS = 30_000;

  /**
   * The state of one replica.
   *
   * @param member its disk has taken part in the bootstrap or has caught up at some time
   * @param verified it has caught up since its process started
   * @param lastIndex the index of its last log entry, or -1 if it has none
   * @param formatVersion the newest metadata format that it can apply; 0 for the previous release
   */
  record Status(
      boolean member,
      boolean verified,
      long currentTerm,
      long lastTerm,
      long lastIndex,
      @OptionalField int formatVersion) {
    TermIndex getLastEntry() {
      return TermIndex.valueOf(lastTerm, lastIndex);
    }
  }

  /**
   * Returns whether the members that answered intersect every majority without the local replica.
   */
  boolean hasEnoughPeers() {
    return peers.stream().filter(Status::member).count() >= (replicaCount + 1) / 2;
  }

  boolean requiresWitnesses() {
    return !hasEnoughPeers() || peers.stream().noneMatch(Status::verified);
  }

  /** Returns whether the cluster is new: every log is empty and no shard node has read one. */
  boolean permitsBootstrap() {
    // A sole replica elects itself without a vote, which appends an entry to its empty log.
    return hasAllPeers()
        && (replicaCount == 1 || streamReplicas().allMatch(status -> status.lastIndex() < 0))
        && hasWitnessMajority()
        && getWitnessedPosition().index() == 0;
  }

  /** Returns why the local replica must not take part in Raft yet, or null if it may. */
  @Nullable String findWaitReason() {
    if (!requiresWitnesses() || permitsBootstrap()) {
      return null;
    }
    if (streamReplicas().noneMatch(status -> reachesWitnesses(status.getLastEntry()))) {
      return "shard nodes have seen position %d, which no reachable replica has; start the other replicas or run 'lockstep metadata recover'"
          .formatted(getWitnessedPosition().index());
    }
    if (!hasEnoughPeers() && !local.member()) {
      return "this replica has no data; it requires a majority of replicas with data, or in a new"
          + " cluster every replica and a majority of the shard nodes";
    }
    if (diskReplaced && !hasEnoughPeers() && !hasAllPeers()) {
      return "the files of this replica were replaced, so it does not count toward a majority;"
          + " start another replica";
    }
    if (!hasEnoughWitnesses() && waitedMillis < WITNESS_TIMEOUT_MILLIS) {
      return "fewer than half of the shard nodes have answered";
    }
    if (!hasEnoughPeers() && !hasAllPeers() && waitedMillis < PEER_TIMEOUT_MILLIS) {
      return "too few replicas have answered";
    }
    return null;
  }

  /** Returns whether a candidate's log contains everything that the local disk may have lost. */
  boolean permitsVoteFor(TermIndex lastEntry) {
    return reachesWitnesses(lastEntry)
        && streamReplicas().allMatch(status -> lastEntry.compareTo(status.getLastEntry()) >= 0);
  }

  /** Returns whether no other node knows a later term, which the local disk may have forgotten. */
  boolean permitsLeaderOf(long term) {
    return term >= getHighestTerm();
  }

  /** Returns the highest term that a peer or a witness knows. */
  long getHighestTerm() {
    return peers.stream()
        .mapToLong(Status::currentTerm)
        .reduce(getWitnessedPosition().term(), Math::max);
  }

  private boolean reachesWitnesses(TermIndex lastEntry) {
    WitnessedPosition witnessed = getWitnessedPosition();
    return witnessed.index() == 0
        || (lastEntry.getTerm() >= witnessed.term() && lastEntry.getIndex() >= witnessed.index());
  }

  private boolean hasAllPeers() {
    return peers.size() == replicaCount - 1;
  }

  /** Returns whether the witnesses that answered intersect every majority of them. */
  private boolean hasEnoughWitnesses() {
    return 2 * witnessedPositions.size() >= witnessCount;
  }

  private boolean hasWitnessMajority() {
    return witnessedPositions.size() > witnessCount / 2;
  }

  private WitnessedPosition getWitnessedPosition() {
    return witnessedPositions.stream().reduce(WitnessedPosition.NONE, WitnessedPosition::max);
  }

  private Stream<Status> streamReplicas() {
    return Stream.concat(Stream.of(local), peers.stream());
  }
}
