package dev.lockstep.core.coordinator;

import dev.lockstep.core.metadata.ActiveChange;
import dev.lockstep.core.metadata.CoordinatorView;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.ChangeWindow;
import dev.lockstep.core.model.Outcome;
import dev.lockstep.core.model.ProtocolTimeouts;
import dev.lockstep.core.model.RecoveryPolicy;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.core.model.ShardReport;
import dev.lockstep.core.model.Step;
import dev.lockstep.core.model.Strategy;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rules of presumed-abort two-phase commit, as pure functions of the metadata and the shard
 * reports.
 */
final class ChangePlanner {

  private ChangePlanner() {}

  /** Returns the step that the shard of {@code report} requires, or null if it requires none. */
  static @Nullable Step planStep(long epoch, ActiveChange active, ShardReport report) {
    Change change = active.change();
    if (!active.hasIntent(report.shardId())) {
      return null;
    }
    ShardPhase phase = report.phase();
    if (change.hasOutcome(Outcome.COMMIT)) {
      return phase == ShardPhase.COMMITTED ? null : new Step.Commit(epoch, change.changeId());
    }
    if (change.hasOutcome(Outcome.ABORT)) {
      return phase == ShardPhase.ABORTED ? null : new Step.Abort(epoch, change.changeId());
    }
    if (active.isHandoffOpen(epoch)) {
      return change.plan().isSource(report.shardId())
              && !active.handedOffShardIds().contains(report.shardId())
          ? new Step.HandOff(epoch, change.changeId())
          : null;
    }
    if (change.phase() == ChangePhase.VOTING) {
      return isYesVote(active, report) ? null : new Step.Prepare(epoch, change.changeId());
    }
    return phase == ShardPhase.IDLE && change.plan().reversal() == null
        ? new Step.Begin(epoch, change.changeId())
        : null;
  }

  static Transition planTransition(
      CoordinatorView view, ActiveChange active, ChangeObservations observations) {
    Change change = active.change();
    if (change.decision() != null) {
      return planFinish(active, observations);
    }
    String abortReason = findAbortReason(view, active, observations);
    if (abortReason != null) {
      return new Transition.Abort(abortReason);
    }
    ChangeWindow window = change.controls().window();
    if (window != null && window.closed()) {
      // Without intents, a change that is submitted outside its window captures no write.
      return new Transition.Wait(window.describeWait(), List.of());
    }
    return switch (change.phase()) {
      case SUBMITTED -> new Transition.RecordIntents();
      case COPYING -> planVote(active, observations);
      default ->
          active.isHandoffOpen(view.lease().epoch())
              ? new Transition.Wait("the handoff of the moving partitions", List.of())
              : planDecision(active, observations);
    };
  }

  /** Returns the step with which a ready shard drains old snapshots, if the vote waits for that. */
  static @Nullable Step planDrain(long epoch, Transition transition, ShardReport report) {
    return transition instanceof Transition.Wait wait
            && wait.drainsSnapshots()
            && report.requiresDrain()
        ? new Step.Drain(epoch, report.changeId())
        : null;
  }

  private static Transition planVote(ActiveChange active, ChangeObservations observations) {
    ChangeControls controls = active.change().controls();
    boolean isReverse = active.change().plan().reversal() != null;
    if (!observations.unreachableShardIds().isEmpty()) {
      return new Transition.Wait(
          "a reachable primary", List.copyOf(observations.unreachableShardIds()));
    }
    if (controls.paused()) {
      return new Transition.Wait("the resume command", List.of());
    }
    List<Integer> copying = findShardsNotIn(ShardPhase.READY, active, observations);
    if (!copying.isEmpty()) {
      boolean isCopy = active.change().plan().strategy() == Strategy.COPY;
      String copyWork = isReverse ? "the replay of later writes" : "the copy and index builds";
      return new Transition.Wait(isCopy ? copyWork : "the preparation", copying);
    }
    List<Integer> outdated =
        observations.reports().stream()
            .filter(report -> report.moveRevision() < active.change().plan().moveRevision())
            .map(ShardReport::shardId)
            .toList();
    if (!outdated.isEmpty()) {
      return new Transition.Wait("the start of further moves", outdated);
    }
    if (controls.postponed()) {
      return new Transition.Wait(
          isReverse ? "the revert command or the expiry" : "the cutover command", List.of());
    }
    // This wait can last an hour, so it must precede the vote and its timeout.
    List<Integer> draining =
        observations.reports().stream()
            .filter(ShardReport::requiresDrain)
            .map(ShardReport::shardId)
            .toList();
    return draining.isEmpty()
        ? new Transition.OpenVote()
        : new Transition.Wait("old snapshots", draining, true);
  }

  private static Transition planDecision(ActiveChange active, ChangeObservations observations) {
    List<Integer> missing =
        active.intentShardIds().stream()
            .filter(shardId -> !isYesVote(active, observations.getReport(shardId)))
            .toList();
    return missing.isEmpty() ? new Transition.Commit() : new Transition.Wait("the vote", missing);
  }

  /** A shard may withdraw its vote of a closed attempt at any time. */
  static boolean isYesVote(ActiveChange active, ShardReport report) {
    return report.phase() == ShardPhase.PREPARED && report.voteAttempt() == active.voteAttempt();
  }

  private static Transition planFinish(ActiveChange active, ChangeObservations observations) {
    boolean committed = active.change().hasOutcome(Outcome.COMMIT);
    List<Integer> pending =
        findShardsNotIn(
            committed ? ShardPhase.COMMITTED : ShardPhase.ABORTED, active, observations);
    if (pending.isEmpty()
        || observations.millisSinceDecision() >= ProtocolTimeouts.SERVING_LEASE_EXPIRY_MILLIS) {
      return new Transition.Finish();
    }
    return new Transition.Wait(committed ? "the swap" : "the rollback", pending);
  }

  private static @Nullable String findAbortReason(
      CoordinatorView view, ActiveChange active, ChangeObservations observations) {
    ChangeOptions options = active.change().options();
    if (options.recovery() == RecoveryPolicy.ABORT
        && active.startEpoch() != 0
        && active.startEpoch() < view.lease().epoch()) {
      return "coordinator epoch %d ended and the recovery policy is abort"
          .formatted(active.startEpoch());
    }
    for (ShardReport report : observations.reports()) {
      if (report.failure() != null) {
        return "shard " + report.shardId() + ": " + report.failure();
      }
    }
    return observations.intentFailure();
  }

  private static List<Integer> findShardsNotIn(
      ShardPhase phase, ActiveChange active, ChangeObservations observations) {
    return active.intentShardIds().stream()
        .filter(shardId -> observations.getReport(shardId).phase() != phase)
        .toList();
  }
}
