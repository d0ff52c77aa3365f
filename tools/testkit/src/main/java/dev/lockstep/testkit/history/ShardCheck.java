package dev.lockstep.testkit.history;

import dev.lockstep.testkit.history.ShardContents.AppliedStep;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** P1, P3, P6 and P8: the final schema and the audit log of each shard. */
record ShardCheck(History history, List<Violation> violations) {
  private static final List<String> COMMIT_STEPS = List.of("Begin", "Prepare", "Commit");
  private static final Set<List<String>> ABORT_STEPS =
      Set.of(
          List.of(),
          List.of("Abort"),
          List.of("Begin", "Abort"),
          List.of("Begin", "Prepare", "Abort"));

  void checkShards() {
    List<ChangeReply> outcomes = history.listOutcomes();
    List<Long> committed = history.listCommits().stream().map(ChangeReply::number).toList();
    for (ShardContents shard : history.shards()) {
      checkFinalSchema(shard, committed);
      checkEpochs(shard);
      checkStepSequences(shard, outcomes);
      if (!shard.leftovers().isEmpty()) {
        addViolation("P8", shard, "retains " + shard.leftovers());
      }
      if (!shard.divergentReplicas().isEmpty()) {
        addViolation("P9", shard, "has other rows on " + shard.divergentReplicas());
      }
    }
  }

  private void checkFinalSchema(ShardContents shard, List<Long> committed) {
    long newest = history.listMarkers().getLast();
    if (shard.markers().stream().anyMatch(marker -> marker != newest)
        || !shard.indexes().equals(List.of(ShardContents.formatIndexName(newest)))) {
      addViolation(
          "P1",
          shard,
          "has markers %s and indexes %s after change %d"
              .formatted(shard.markers(), shard.indexes(), newest));
    }
    Set<String> expectedIds =
        history.listCommits().stream()
            .flatMap(commit -> commit.listMemberIds().stream())
            .collect(Collectors.toSet());
    if (!expectedIds.equals(Set.copyOf(shard.committedChangeIds()))) {
      addViolation(
          "P3",
          shard,
          "stores the commits " + shard.committedChangeIds() + "; expected " + committed);
    }
  }

  private void checkEpochs(ShardContents shard) {
    long highestEpoch = 0;
    for (AppliedStep step : shard.steps()) {
      if (step.epoch() != 0 && step.epoch() < highestEpoch) {
        addViolation("P6", shard, "applied " + step + " after a step of epoch " + highestEpoch);
      }
      highestEpoch = Math.max(highestEpoch, step.epoch());
    }
  }

  private void checkStepSequences(ShardContents shard, List<ChangeReply> outcomes) {
    Map<String, List<String>> stepsById = new HashMap<>();
    for (AppliedStep step : shard.steps()) {
      if (!step.name().equals("Fence")) {
        List<String> steps = stepsById.computeIfAbsent(step.changeId(), _ -> new ArrayList<>());
        // A withdrawal cancels the vote that precedes it, and a handoff requires one.
        boolean voted = !steps.isEmpty() && steps.getLast().equals("Prepare");
        if (voted && step.name().equals("Withdraw")) {
          steps.removeLast();
        } else if (!voted || !step.name().equals("HandOff")) {
          steps.add(step.name());
        }
      }
    }
    for (ChangeReply outcome : outcomes) {
      for (String memberId : outcome.listMemberIds()) {
        checkSteps(
            shard, outcome, Objects.requireNonNullElse(stepsById.remove(memberId), List.of()));
      }
    }
    if (!stepsById.isEmpty()) {
      addViolation("P8", shard, "applied steps of changes without an outcome: " + stepsById);
    }
  }

  private void checkSteps(ShardContents shard, ChangeReply outcome, List<String> steps) {
    boolean committed = outcome.state() == ChangeReply.State.COMMITTED;
    boolean accepted =
        outcome.state() != ChangeReply.State.REFUSED && !outcome.reason().equals("never submitted");
    if (!accepted && !steps.isEmpty()) {
      addViolation("P8", shard, "applied " + steps + " for " + outcome);
    } else if (committed ? !steps.equals(COMMIT_STEPS) : !ABORT_STEPS.contains(steps)) {
      addViolation("P1", shard, "applied " + steps + " for " + outcome);
    }
  }

  private void addViolation(String promise, ShardContents shard, String description) {
    violations.add(new Violation(promise, "shard " + shard.shardId() + " " + description));
  }
}
