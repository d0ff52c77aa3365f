package dev.lockstep.metadata;

import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Restricts the Raft messages of a replica that may have an old or empty disk. The gate is closed
 * at every start, because a restored disk is indistinguishable from a current one. Thread-safe.
 */
final class VoteGate {
  private volatile boolean open;
  private volatile @Nullable ReplicaSurvey survey;

  /** The highest term in which this replica may have cast a vote that its disk has lost. */
  private volatile long lastUncertainTerm = Long.MAX_VALUE;

  boolean isOpen() {
    return open;
  }

  /** Removes all restrictions; the replica has caught up with a confirmed leader. */
  void open() {
    open = true;
  }

  /** Permits the messages that {@code latest} proves safe. */
  void applySurvey(ReplicaSurvey latest) {
    boolean conclusive = latest.findWaitReason() == null;
    if (conclusive && lastUncertainTerm == Long.MAX_VALUE) {
      lastUncertainTerm = latest.getHighestTerm();
    }
    survey = conclusive ? latest : null;
  }

  boolean permitsLeaderOf(long term) {
    return isPermitted(current -> current.permitsLeaderOf(term));
  }

  /** Returns whether an incoming request, or this replica's own vote request, may pass. */
  boolean permitsMessage(Object message) {
    return switch (message) {
      case RequestVoteRequestProto vote ->
          isPermitted(
              current ->
                  (vote.getPreVote() || vote.getCandidateTerm() > lastUncertainTerm)
                      && current.permitsVoteFor(TermIndex.valueOf(vote.getCandidateLastEntry())));
      case AppendEntriesRequestProto append -> permitsLeaderOf(append.getLeaderTerm());
      case InstallSnapshotRequestProto snapshot -> permitsLeaderOf(snapshot.getLeaderTerm());
      default -> true;
    };
  }

  private boolean isPermitted(Predicate<ReplicaSurvey> rule) {
    ReplicaSurvey current = survey;
    return open || (current != null && rule.test(current));
  }
}
