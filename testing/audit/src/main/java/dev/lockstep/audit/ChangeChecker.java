package dev.lockstep.audit;

import dev.lockstep.audit.History.ChangeReply;
import dev.lockstep.audit.History.ChangeRequest;
import dev.lockstep.audit.History.FinalShard;
import dev.lockstep.audit.History.QuorumSample;
import dev.lockstep.audit.History.Step;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Checks the replies on changes, and what the changes left on the shards. */
record ChangeChecker(History history, Verdict verdict) {
  private static final long STATUS_TIMEOUT_MICROS = 60_000_000;

  /** The causes that docs/protocol.md lists, except for a shard's vote and a cancel. */
  private static final Pattern FAULT_ABORT_REASON =
      Pattern.compile(
          "had no reachable primary|did not vote within|no vote succeeded within|the intent write"
              + " for|the recovery policy is abort|never submitted");

  /**
   * A concurrent change or membership change, an unavailable shard, or an invalid target of a move.
   */
  private static final Pattern REFUSAL_REASON =
      Pattern.compile(
          "SQLSTATE (55006|57P03)|the target must be an active shard|stores at most one partition");

  void checkChanges() {
    List<ChangeReply> replies =
        history.replies().stream()
            .sorted(Comparator.comparingLong(ChangeReply::endMicros))
            .toList();
    replies.stream().collect(Collectors.groupingBy(ChangeReply::id)).forEach(this::checkReplies);
    checkExclusion(replies);
    history.shards().forEach(this::checkShard);
    history
        .completions()
        .forEach(
            completion ->
                verdict.recordResult(Check.COMPLETION, completion.succeeded(), completion));
  }

  private void checkReplies(String changeId, List<ChangeReply> replies) {
    String finalState = history.finalChangeStates().getOrDefault(changeId, "ABSENT");
    long decisionMicros = Long.MAX_VALUE;
    long voteMicros = Long.MAX_VALUE;
    for (ChangeReply reply : replies) {
      switch (reply.state()) {
        case "COMMITTED", "ABORTED" -> {
          decisionMicros = Math.min(decisionMicros, reply.endMicros());
          verdict.recordResult(
              Check.STABLE_DECISION, reply.state().equals(finalState), finalState, reply);
        }
        case "RUNNING" -> {
          verdict.recordResult(
              Check.STABLE_DECISION, reply.startMicros() <= decisionMicros, decisionMicros, reply);
          if (reply.phase().matches("VOTING|APPLYING")) {
            voteMicros = Math.min(voteMicros, reply.endMicros());
            verdict.recordResult(
                Check.VOTE_ENDS,
                reply.startMicros() - voteMicros <= STATUS_TIMEOUT_MICROS
                    || !hasStableQuorum(reply),
                voteMicros,
                reply);
          } else {
            voteMicros = Long.MAX_VALUE;
          }
        }
        case "REFUSED" -> {
          verdict.recordResult(
              Check.REFUSED_CHANGE, finalState.equals("ABSENT"), finalState, reply);
          verdict.recordResult(
              Check.REFUSAL_CAUSE, REFUSAL_REASON.matcher(reply.reason()).find(), reply);
        }
        default -> {}
      }
      verdict.recordResult(
          Check.STATUS_AVAILABLE,
          !reply.state().equals("UNKNOWN") || !hasStableQuorum(reply),
          reply);
      if (reply.state().equals("ABORTED")) {
        verdict.recordResult(Check.ABORT_CAUSE, hasDocumentedCause(reply), reply);
      }
    }
  }

  /** Returns whether a majority was up from 60 s before the request of {@code reply} to its end. */
  private boolean hasStableQuorum(ChangeReply reply) {
    return history.quorumSamples().stream()
        .filter(
            sample ->
                sample.timeMicros() >= reply.startMicros() - STATUS_TIMEOUT_MICROS
                    && sample.timeMicros() <= reply.endMicros())
        .allMatch(QuorumSample::majorityUp);
  }

  private boolean hasDocumentedCause(ChangeReply reply) {
    String variant =
        history.requests().stream()
            .filter(request -> request.id().equals(reply.id()))
            .map(ChangeRequest::variant)
            .findAny()
            .orElse("");
    return FAULT_ABORT_REASON.matcher(reply.reason()).find()
        || (variant.endsWith("INVALID") && reply.reason().contains("23514"))
        || (variant.contains("CANCEL") && reply.reason().contains("cancel"));
  }

  /** A change ran between any two of its RUNNING replies, so no other one of its table may have. */
  private void checkExclusion(List<ChangeReply> replies) {
    List<ChangeReply> runningReplies =
        replies.stream().filter(reply -> reply.state().equals("RUNNING")).toList();
    Map<String, ChangeReply> firstReplies = new HashMap<>();
    Map<String, Long> lastRequestMicros = new HashMap<>();
    for (ChangeReply reply : runningReplies) {
      firstReplies.putIfAbsent(reply.id(), reply);
      lastRequestMicros.merge(reply.id(), reply.startMicros(), Math::max);
    }
    for (ChangeReply first : firstReplies.values()) {
      List<ChangeReply> overlappingReplies =
          runningReplies.stream()
              .filter(
                  other -> other.table().equals(first.table()) && !other.id().equals(first.id()))
              .filter(
                  other ->
                      other.startMicros() > first.endMicros()
                          && other.endMicros() < lastRequestMicros.getOrDefault(first.id(), 0L))
              .toList();
      verdict.recordResult(
          Check.EXCLUSIVE_CHANGE, overlappingReplies.isEmpty(), first, overlappingReplies);
    }
  }

  private void checkShard(FinalShard shard) {
    verdict.recordResult(
        Check.NO_LEFTOVERS, shard.leftovers().isEmpty(), shard.id(), shard.leftovers());
    history
        .finalChangeStates()
        .forEach(
            (changeId, state) -> {
              String phase = shard.changePhases().getOrDefault(changeId, "ABSENT");
              if (!shard.addedDuringRun() || !phase.equals("ABSENT")) {
                verdict.recordResult(
                    Check.STORED_DECISION,
                    state.equals("COMMITTED") == phase.equals("COMMITTED"),
                    shard.id(),
                    changeId,
                    state,
                    phase);
              }
            });
    for (String changeId : shard.changePhases().keySet()) {
      verdict.recordResult(
          Check.RECORDED_CHANGE,
          history.finalChangeStates().containsKey(changeId),
          shard.id(),
          changeId);
    }
    long highestEpoch = 0;
    for (Step step : shard.steps()) {
      // Epoch 0 marks a step that applies a recorded decision, which no coordinator sent.
      if (step.applied() && step.epoch() != 0) {
        highestEpoch = Math.max(highestEpoch, Math.max(step.epoch(), step.storedEpoch()));
        verdict.recordResult(
            Check.FENCED_EPOCH, step.epoch() == highestEpoch, shard.id(), highestEpoch, step);
      }
    }
  }
}
