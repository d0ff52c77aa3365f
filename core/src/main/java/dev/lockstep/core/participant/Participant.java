package dev.lockstep.core.participant;

import dev.lockstep.core.metadata.ShardChange;
import dev.lockstep.core.metadata.ShardView;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.Decision;
import dev.lockstep.core.model.Outcome;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.core.model.Step;
import dev.lockstep.core.model.StepResult;
import java.util.Optional;

/** The shard's side of presumed-abort two-phase commit, as pure functions. */
public final class Participant {
  private Participant() {}

  /** Returns whether a step of {@code stepEpoch} comes from a replaced coordinator. */
  public static boolean isFenced(long stepEpoch, long currentEpoch) {
    return stepEpoch < currentEpoch;
  }

  /**
   * Validates a step.
   *
   * @param view a linearizable read that started after the step arrived and requested its change
   * @param phase the local phase of the step's change; IDLE for a Fence
   */
  public static StepVerdict validateStep(
      Step step, ShardView view, long storedEpoch, ShardPhase phase) {
    long currentEpoch = Math.max(view.epoch(), storedEpoch);
    if (isFenced(step.epoch(), currentEpoch)) {
      return new StepVerdict.Reject(new StepResult.StaleEpoch(currentEpoch));
    }
    if (step.epoch() > view.epoch()) {
      return refuseStep("epoch " + step.epoch() + " exceeds the granted epoch " + view.epoch());
    }
    if (!(step instanceof Step.ChangeStep changeStep)) {
      return new StepVerdict.Acknowledge();
    }
    if (view.findChange(changeStep.changeId())
        .filter(change -> isAuthorized(changeStep, change))
        .isEmpty()) {
      return refuseStep("the metadata does not authorize " + step);
    }
    if (awaitsRetainedSwap(changeStep.changeId(), view, phase)) {
      return new StepVerdict.Acknowledge();
    }
    ShardAction action = getAction(changeStep);
    boolean due =
        (action == ShardAction.DRAIN || action == ShardAction.PREPARE)
            ? phase == ShardPhase.READY
            : action.isLegalFrom(phase);
    return due ? new StepVerdict.Perform(action) : new StepVerdict.Acknowledge();
  }

  /**
   * Returns the transition that the metadata demands with no coordinator: the recorded decision, or
   * a rollback of state for a change that the metadata does not know.
   *
   * @param view a linearizable read that lists {@code changeId} or requested it
   */
  public static Optional<ShardAction> followDecision(
      String changeId, ShardView view, ShardPhase phase) {
    ShardChange change = view.findChange(changeId).orElse(null);
    if (change != null && change.decision() == null) {
      return Optional.empty();
    }
    ShardAction action =
        change != null && hasOutcome(change, Outcome.COMMIT)
            ? ShardAction.SWAP
            : ShardAction.ROLL_BACK;
    return action.isLegalFrom(phase) ? Optional.of(action) : Optional.empty();
  }

  /**
   * Returns whether {@code changeId} is a reverse change that the swap of its retained change has
   * yet to start. Nothing else may start or end it, because that swap creates its objects.
   */
  static boolean awaitsRetainedSwap(String changeId, ShardView view, ShardPhase phase) {
    return phase == ShardPhase.IDLE
        && view.findChange(changeId)
            .map(ShardChange::intent)
            .filter(intent -> intent.plan().reversal() != null)
            .isPresent();
  }

  /** Returns whether {@code view} renews the lease to serve the source version of a change. */
  public static boolean renewsSourceVersionLease(String changeId, ShardView view) {
    return view.findChange(changeId)
        .filter(change -> !hasOutcome(change, Outcome.COMMIT))
        .isPresent();
  }

  private static boolean isAuthorized(Step.ChangeStep step, ShardChange change) {
    boolean running = change.intent() != null && change.decision() == null;
    return switch (step) {
      case Step.Begin _, Step.Drain _ -> running;
      case Step.Prepare _ -> running && change.phase() == ChangePhase.VOTING;
      case Step.HandOff _ -> running && change.handoffOpen();
      case Step.Commit _ -> hasOutcome(change, Outcome.COMMIT);
      case Step.Abort _ -> hasOutcome(change, Outcome.ABORT);
    };
  }

  private static ShardAction getAction(Step.ChangeStep step) {
    return switch (step) {
      case Step.Begin _ -> ShardAction.BEGIN;
      case Step.Drain _ -> ShardAction.DRAIN;
      case Step.Prepare _ -> ShardAction.PREPARE;
      case Step.HandOff _ -> ShardAction.HAND_OFF;
      case Step.Commit _ -> ShardAction.SWAP;
      case Step.Abort _ -> ShardAction.ROLL_BACK;
    };
  }

  private static boolean hasOutcome(ShardChange change, Outcome outcome) {
    Decision decision = change.decision();
    return decision != null && decision.outcome() == outcome;
  }

  private static StepVerdict refuseStep(String reason) {
    return new StepVerdict.Reject(new StepResult.Refused(reason));
  }
}
