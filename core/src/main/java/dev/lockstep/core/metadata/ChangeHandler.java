package dev.lockstep.core.metadata;

import dev.lockstep.core.metadata.CommandResult.ChangeResult;
import dev.lockstep.core.metadata.CommandResult.Rejected;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Decision;
import dev.lockstep.core.model.Outcome;
import dev.lockstep.core.model.TimelineEvent;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Applies operator controls and completion, and deduplicates submissions. Runs on the state
 * machine's thread.
 */
final class ChangeHandler {
  private static final Pattern CHANGE_ID = Pattern.compile("\\P{Cc}{1,128}");

  private final MetadataState state;

  ChangeHandler(MetadataState state) {
    this.state = state;
  }

  CommandResult apply(ChangeCommand command) {
    Change change = state.changes.get(command.changeId());
    return change == null ? applyToUnknownId(command) : applyToChange(change, command);
  }

  static Rejected rejectUnknownChange(String changeId) {
    return new Rejected(RejectionCode.UNKNOWN_CHANGE, "change " + changeId + " does not exist");
  }

  private CommandResult applyToUnknownId(ChangeCommand command) {
    if (!CHANGE_ID.matcher(command.changeId()).matches()) {
      return new Rejected(
          RejectionCode.INVALID_ARGUMENT,
          "a change id must have 1 to 128 characters and no control characters");
    }
    Rejected reserved = new RetentionHandler(state).checkUnreserved(command.changeId());
    if (reserved != null) {
      return reserved;
    }
    return switch (command) {
      case ChangeCommand.Submit submit -> new SubmissionHandler(state).submitChange(submit);
      case ChangeCommand.SubmitGroup group -> new SubmissionHandler(state).submitGroup(group);
      case ChangeCommand.ResolveStatus _ -> writeTombstone(command);
      default -> rejectUnknownChange(command.changeId());
    };
  }

  private CommandResult applyToChange(Change change, ChangeCommand command) {
    ChangeControls controls = change.controls();
    long timestamp = command.timestampMillis();
    return switch (command) {
      case ChangeCommand.Submit submit ->
          repeatSubmission(change, submit.tableId(), submit.plan().statements());
      case ChangeCommand.SubmitGroup group ->
          repeatSubmission(change, change.tableId(), group.statements());
      case ChangeCommand.ResolveStatus _ -> new ChangeResult(change);
      case ChangeCommand.Cancel cancel ->
          DecisionSlot.writeOnce(state, change, Outcome.ABORT, cancel.reason(), timestamp);
      case ChangeCommand.SetPaused(_, boolean paused, _) ->
          setControls(
              change, controls.withPaused(paused), paused ? "paused" : "resumed", timestamp);
      case ChangeCommand.SetThrottle(_, long rate, _) ->
          setControls(
              change,
              controls.withMaxRowsPerSecond(rate),
              rate == 0 ? "throttle: adaptive" : "throttle: " + rate + " rows/s per shard",
              timestamp);
      case ChangeCommand.Cutover _ ->
          setControls(change, controls.withPostponed(false), "cutover requested", timestamp);
      case ChangeCommand.Finish _ -> finishChange(change, timestamp);
    };
  }

  private static CommandResult repeatSubmission(
      Change change, long tableId, List<String> statements) {
    boolean sameRequest =
        change.tableId() == tableId && change.listSubmittedStatements().equals(statements);
    if (sameRequest || change.tableId() == 0) {
      return new ChangeResult(change);
    }
    return new Rejected(
        RejectionCode.DUPLICATE_CHANGE_ID,
        "change id %s was already used for different statements on table \"%s\""
            .formatted(change.changeId(), change.tableName()));
  }

  private CommandResult writeTombstone(ChangeCommand command) {
    String reason = "never submitted";
    TimelineEvent event =
        state.createEvent(
            command.timestampMillis(), TimelineEvent.Kind.DECIDED, "ABORT: " + reason);
    Decision decision = new Decision(Outcome.ABORT, reason, event.epoch(), event.timestampMillis());
    return state.putChange(
        new Change(
            command.changeId(),
            0,
            "",
            0,
            0,
            ChangePlan.EMPTY,
            ChangeOptions.DEFAULT,
            ChangeControls.DEFAULT,
            ChangePhase.FINISHED,
            decision,
            event.epoch(),
            List.of(event)));
  }

  private CommandResult setControls(
      Change change, ChangeControls controls, String detail, long timestampMillis) {
    if (controls.equals(change.controls())) {
      return new ChangeResult(change);
    }
    if (controls.maxRowsPerSecond() < 0) {
      return rejectRate(controls);
    }
    if (change.phase() != ChangePhase.SUBMITTED && change.phase() != ChangePhase.COPYING) {
      return new Rejected(
          RejectionCode.INVALID_STATE,
          "change %s is no longer copying: its state is %s and its phase is %s"
              .formatted(change.changeId(), change.state(), change.phase()));
    }
    TimelineEvent event = state.createEvent(timestampMillis, TimelineEvent.Kind.CONTROL, detail);
    return state.updateMembers(change, member -> member.withControls(controls).withEvent(event));
  }

  private CommandResult finishChange(Change change, long timestampMillis) {
    if (change.decision() == null) {
      return new Rejected(
          RejectionCode.INVALID_STATE, "change " + change.changeId() + " has no decision");
    }
    if (change.phase() == ChangePhase.FINISHED) {
      return new ChangeResult(change);
    }
    TimelineEvent event = state.createEvent(timestampMillis, TimelineEvent.Kind.FINISHED, "");
    return state.updateMembers(
        change, member -> member.withPhase(ChangePhase.FINISHED).withEvent(event));
  }

  static Rejected rejectRate(ChangeControls controls) {
    return new Rejected(
        RejectionCode.INVALID_ARGUMENT,
        "maxRowsPerSecond must not be negative, but is " + controls.maxRowsPerSecond());
  }
}
