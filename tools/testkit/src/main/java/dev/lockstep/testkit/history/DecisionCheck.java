package dev.lockstep.testkit.history;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.SqlState;
import dev.lockstep.testkit.history.ChangeReply.Scenario;
import dev.lockstep.testkit.history.ChangeReply.State;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** P3, P4 and P7: what operators were told about changes. */
record DecisionCheck(History history, List<Violation> violations) {
  static final long ANSWER_TIMEOUT_NANOS = Duration.ofSeconds(60).toNanos();

  /** A shorter loss is indistinguishable from an election. */
  private static final long MIN_QUORUM_LOSS_NANOS = Duration.ofSeconds(2).toNanos();

  /** A vote that opens during the election after a loss, or 5 s later, counts as interrupted. */
  private static final long QUORUM_RETURN_NANOS = Duration.ofSeconds(10).toNanos();

  /** A vote can be open for this long after the last reply that showed it. */
  private static final long POLL_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** A failover, an election or a takeover can last this long beyond its fault. */
  private static final long RECOVERY_NANOS = Duration.ofSeconds(10).toNanos();

  /** The documented ways in which a fault ends a valid change. */
  private static final Pattern FAULT_REASON =
      Pattern.compile(
          "^never submitted$|^57P03|had no reachable primary for|did not vote within|intent");

  /**
   * The refusal of a change that does not fit, and the abort of one whose files take the reserve.
   */
  private static final Pattern FULL_DISK_REASON =
      Pattern.compile(
          "bytes of additional disk space|the copies and logs of the change occupy [1-9]");

  void checkDecisions() {
    history
        .groupReplies()
        .values()
        .forEach(
            replies -> {
              checkOutcomeIsStable(replies);
              if (checkAnswerTime(replies)) {
                checkRepeatedVotes(replies);
              }
            });
    history.listOutcomes().forEach(this::checkOutcomeHasCause);
    checkMutualExclusion();
  }

  private void checkOutcomeIsStable(List<ChangeReply> replies) {
    ChangeReply outcome = replies.stream().filter(ChangeReply::isFinal).findFirst().orElse(null);
    if (outcome == null) {
      violations.add(new Violation("P4", "no final answer followed " + replies.getLast()));
      return;
    }
    replies.stream()
        .filter(reply -> reply.state() != outcome.state() && reply.state() != State.UNKNOWN)
        .filter(reply -> reply.isFinal() || outcome.interval().endsBefore(reply.interval()))
        .findFirst()
        .ifPresent(reply -> violations.add(new Violation("P3", reply + " contradicts " + outcome)));
  }

  /**
   * UNKNOWN requires any answer, and an open vote or a decision must end. After a quorum loss in a
   * vote, only a final answer counts. Returns false after a violation.
   */
  private boolean checkAnswerTime(List<ChangeReply> replies) {
    ChangeReply pending = null;
    ChangeReply lastVoting = null;
    boolean interrupted = false;
    for (ChangeReply reply : replies) {
      if (pending != null
          && history.getLongestQuorumNanos(
                  new Interval(pending.interval().endNanos(), reply.interval().endNanos()))
              > ANSWER_TIMEOUT_NANOS) {
        violations.add(new Violation("P4", "no answer in 60 s with a quorum after " + pending));
        return false;
      }
      interrupted |= lastVoting != null && hasQuorumLossInVote(lastVoting, reply);
      if (reply.voting()) {
        lastVoting = reply;
      }
      if (reply.isFinal() || (reply.state() == State.RUNNING && !reply.voting() && !interrupted)) {
        pending = null;
        lastVoting = null;
      } else if (pending == null) {
        pending = reply;
      }
    }
    return true;
  }

  private boolean hasQuorumLossInVote(ChangeReply voting, ChangeReply later) {
    Interval interval = new Interval(voting.interval().endNanos(), later.interval().endNanos());
    return history.faults().stream()
        .filter(Fault::removesQuorum)
        .map(Fault::interval)
        .filter(
            loss ->
                later.voting() || loss.startNanos() <= interval.startNanos() + POLL_INTERVAL_NANOS)
        .anyMatch(loss -> getOverlapNanos(loss, interval) >= MIN_QUORUM_LOSS_NANOS);
  }

  /** From its first vote, a change has 60 s beside the faults that can make it miss a vote. */
  private void checkRepeatedVotes(List<ChangeReply> replies) {
    ChangeReply firstVoting = replies.stream().filter(ChangeReply::voting).findFirst().orElse(null);
    ChangeReply outcome = replies.stream().filter(ChangeReply::isFinal).findFirst().orElse(null);
    if (firstVoting == null || outcome == null) {
      return;
    }
    Interval votes = new Interval(firstVoting.interval().endNanos(), outcome.interval().endNanos());
    long faultNanos = 0;
    long countedUntilNanos = votes.startNanos();
    for (Interval outage : listVoteOutages()) {
      long endNanos = Math.max(countedUntilNanos, outage.endNanos() + RECOVERY_NANOS);
      faultNanos +=
          getOverlapNanos(
              new Interval(Math.max(countedUntilNanos, outage.startNanos()), endNanos), votes);
      countedUntilNanos = endNanos;
    }
    if (votes.endNanos() - votes.startNanos() - faultNanos > ANSWER_TIMEOUT_NANOS) {
      violations.add(new Violation("P4", "no answer in 60 s without a fault after " + firstVoting));
    }
  }

  /**
   * Returns the periods in which no vote can succeed, by start. A shard survives the fault of one
   * node, so only its start and end count, at each of which a failover can begin.
   */
  private List<Interval> listVoteOutages() {
    List<Fault> shardFaults =
        history.faults().stream().filter(fault -> fault.role().equals("shard")).toList();
    List<Interval> outages = new ArrayList<>();
    for (Fault fault : history.faults()) {
      Interval interval = fault.interval();
      if (fault.removesQuorum() || fault.removesAllCoordinators()) {
        outages.add(interval);
      } else if (shardFaults.contains(fault)) {
        long overlapCount =
            shardFaults.stream()
                .filter(other -> getOverlapNanos(other.interval(), interval) > 0)
                .count();
        if (fault.nodes().size() == 1 && overlapCount == 1) {
          long endNanos = Math.min(interval.endNanos(), interval.startNanos() + RECOVERY_NANOS);
          outages.add(new Interval(interval.startNanos(), endNanos));
          outages.add(new Interval(interval.endNanos(), interval.endNanos()));
        } else {
          outages.add(interval);
        }
      }
    }
    outages.sort(Comparator.comparingLong(Interval::startNanos));
    return outages;
  }

  private static long getOverlapNanos(Interval first, Interval second) {
    return Math.max(
        0,
        Math.min(first.endNanos(), second.endNanos())
            - Math.max(first.startNanos(), second.startNanos()));
  }

  private boolean hasQuorumLossBefore(ChangeReply outcome) {
    return hasFaultBefore(outcome, Fault::removesQuorum, QUORUM_RETURN_NANOS);
  }

  private boolean isCausedByFullDisk(ChangeReply outcome) {
    return outcome.reason().contains(SqlState.DISK_FULL)
        && FULL_DISK_REASON.matcher(outcome.reason()).find()
        && hasFaultBefore(outcome, fault -> fault.kind().equals("FILL_DISK"), RECOVERY_NANOS);
  }

  private boolean hasFaultBefore(ChangeReply outcome, Predicate<Fault> filter, long recoveryNanos) {
    long submitNanos =
        requireNonNull(history.groupReplies().get(outcome.number()))
            .getFirst()
            .interval()
            .startNanos();
    return history.faults().stream()
        .filter(filter)
        .map(Fault::interval)
        .anyMatch(
            loss ->
                loss.endNanos() + recoveryNanos > submitNanos
                    && loss.startNanos() < outcome.interval().endNanos());
  }

  private void checkOutcomeHasCause(ChangeReply outcome) {
    if (outcome.state() == State.COMMITTED) {
      if (outcome.scenario() == Scenario.INVALID) {
        violations.add(new Violation("P1", "a change that a row violates committed: " + outcome));
      } else if (outcome.scenario() == Scenario.RETENTION_CANCELLED) {
        violations.add(new Violation("P1", "a change was reverted without a request: " + outcome));
      } else if (outcome.scenario().losesShard()) {
        violations.add(new Violation("P1", "a change committed without a shard: " + outcome));
      }
      return;
    }
    String reason = outcome.reason();
    boolean intended =
        switch (outcome.scenario()) {
          case INVALID -> reason.contains("check constraint");
          case CANCELLED, RETENTION_CANCELLED -> reason.contains("cancelled");
          case COMPETING -> reason.startsWith(SqlState.OBJECT_IN_USE);
          case REWRITE,
              NO_REWRITE,
              RETAINED,
              REVERT,
              POSTPONED,
              MOVE,
              REPACK,
              SHARD_LOST,
              VOTE_LOST ->
              false;
        };
    boolean interrupted = outcome.isInterruptedVoteTimeout() && hasQuorumLossBefore(outcome);
    boolean timedOut =
        !outcome.scenario().isReverse() && (interrupted || FAULT_REASON.matcher(reason).find());
    if (!intended && !timedOut && !isCausedByFullDisk(outcome)) {
      violations.add(new Violation("P9", "a change failed without a documented cause: " + outcome));
    }
  }

  private void checkMutualExclusion() {
    ChangeReply lastRunning = null;
    for (List<ChangeReply> replies : history.groupReplies().values()) {
      for (ChangeReply reply : replies) {
        boolean accepted = reply.state() == State.RUNNING || reply.state() == State.COMMITTED;
        if (accepted
            && lastRunning != null
            && reply.interval().endsBefore(lastRunning.interval())) {
          violations.add(new Violation("P7", reply + " was accepted before " + lastRunning));
          break;
        }
      }
      lastRunning =
          replies.stream()
              .filter(reply -> reply.state() == State.RUNNING)
              .max(Comparator.comparingLong(reply -> reply.interval().startNanos()))
              .orElse(lastRunning);
    }
  }
}
