package dev.lockstep.testkit.history;

import dev.lockstep.testkit.history.ChangeReply.State;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** P4 and P9: a change that loses a shard ends in time, and no timeout expires early. */
record TimeoutCheck(History history, List<Violation> violations) {
  private static final long SHARD_TIMEOUT_NANOS = Duration.ofSeconds(45).toNanos();
  private static final long VOTE_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();
  private static final long INTERRUPTED_VOTE_TIMEOUT_NANOS = Duration.ofSeconds(40).toNanos();

  void checkTimeouts() {
    for (List<ChangeReply> replies : history.groupReplies().values()) {
      replies.stream()
          .filter(ChangeReply::isFinal)
          .findFirst()
          .ifPresent(outcome -> checkOutcome(replies, outcome));
    }
  }

  private void checkOutcome(List<ChangeReply> replies, ChangeReply outcome) {
    long submitNanos = replies.getFirst().interval().startNanos();
    long endNanos = outcome.interval().endNanos();
    if ((outcome.isShardTimeout()
            && endNanos - findEarliestLossNanos(submitNanos, outcome) < SHARD_TIMEOUT_NANOS)
        || (outcome.isInterruptedVoteTimeout()
            && endNanos - submitNanos < INTERRUPTED_VOTE_TIMEOUT_NANOS)
        || (outcome.isVoteTimeout()
            && endNanos - findEarliestVoteNanos(submitNanos, replies) < VOTE_TIMEOUT_NANOS)) {
      violations.add(new Violation("P9", "a timeout expired early: " + outcome));
    }
    if (listOutages(outcome)
        .anyMatch(
            outage ->
                history.getLongestQuorumNanos(
                        new Interval(outage.interval().startNanos(), endNanos))
                    > DecisionCheck.ANSWER_TIMEOUT_NANOS)) {
      violations.add(
          new Violation("P4", "no outcome within 60 s of the loss of a shard: " + outcome));
    }
  }

  /** Without a recorded outage, the shard may have been recovering since before the submission. */
  private long findEarliestLossNanos(long submitNanos, ChangeReply outcome) {
    if (listOutages(outcome).findAny().isEmpty()) {
      return submitNanos;
    }
    return history.faults().stream()
        .filter(fault -> fault.role().equals("shard") && fault.interval().endNanos() > submitNanos)
        .mapToLong(fault -> Math.max(submitNanos, fault.interval().startNanos()))
        .min()
        .orElse(submitNanos);
  }

  private static long findEarliestVoteNanos(long submitNanos, List<ChangeReply> replies) {
    return replies.stream()
        .filter(reply -> reply.state() == State.RUNNING && !reply.voting())
        .mapToLong(reply -> reply.interval().startNanos())
        .max()
        .orElse(submitNanos);
  }

  private Stream<ShardOutage> listOutages(ChangeReply outcome) {
    return history.shardOutages().stream()
        .filter(outage -> outage.changeNumber() == outcome.number());
  }
}
