package dev.lockstep.core.metadata;

import dev.lockstep.core.model.AbortReasons;
import dev.lockstep.core.model.CatalogEdit;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.Decision;
import dev.lockstep.core.model.Outcome;
import dev.lockstep.core.model.SchemaRevision;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TimelineEvent;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The only code that writes a decision. */
final class DecisionSlot {
  private DecisionSlot() {}

  /**
   * Writes the decision of {@code change} and its group unless it has one, and returns the change
   * with whichever decision the slot holds. A COMMIT publishes the new schema versions, records the
   * reverse of a retained change and applies the catalog edit in the same log entry. If the edit is
   * rejected, the vote closes or the change aborts instead.
   */
  static CommandResult writeOnce(
      MetadataState state,
      Change change,
      Outcome outcome,
      @Nullable String reason,
      long timestampMillis) {
    if (change.decision() != null) {
      return new CommandResult.ChangeResult(change);
    }
    CatalogEdit edit =
        outcome == Outcome.COMMIT ? CatalogEditHandler.findEdit(state, change) : null;
    if (edit == null) {
      return writeDecision(state, change, outcome, reason, timestampMillis);
    }
    MetadataState trial = state.createCopy();
    writeDecision(trial, change, outcome, reason, timestampMillis);
    CommandResult.Rejected rejection = CatalogEditHandler.applyDeferredEdit(trial, edit);
    if (rejection == null) {
      CommandResult result = writeDecision(state, change, outcome, reason, timestampMillis);
      CatalogEditHandler.applyDeferredEdit(state, edit);
      return result;
    } else if (CatalogEditHandler.isTemporary(rejection)) {
      ActiveChange active = Objects.requireNonNull(state.activeChanges.get(change.changeId()));
      return VoteAttempts.closeAttempt(state, active, rejection.message(), timestampMillis);
    }
    String cause = AbortReasons.formatReason(rejection.message(), rejection.code().getSqlState());
    return writeDecision(state, change, Outcome.ABORT, cause, timestampMillis);
  }

  private static CommandResult writeDecision(
      MetadataState state,
      Change change,
      Outcome outcome,
      @Nullable String reason,
      long timestampMillis) {
    if (outcome == Outcome.COMMIT && change.plan().publishesVersion()) {
      for (Change member : state.listMembers(change)) {
        Table table = state.catalog.findTable(member.tableId()).orElseThrow();
        state.putTable(
            table.withRevision(
                new SchemaRevision(member.targetVersion(), member.changeId(), member.plan())));
      }
      new RetentionHandler(state)
          .recordReverseChanges(state.listActiveMembers(change), timestampMillis);
    }
    String detail = reason == null ? outcome.name() : outcome + ": " + reason;
    Decision decision = new Decision(outcome, reason, state.lease.epoch(), timestampMillis);
    TimelineEvent event = state.createEvent(timestampMillis, TimelineEvent.Kind.DECIDED, detail);
    return state.updateMembers(change, member -> member.withDecision(decision).withEvent(event));
  }
}
