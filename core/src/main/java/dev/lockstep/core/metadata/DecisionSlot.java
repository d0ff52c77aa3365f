package dev.lockstep.core.metadata;

import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.Decision;
import dev.lockstep.core.model.Outcome;
import dev.lockstep.core.model.SchemaRevision;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TimelineEvent;
import org.jspecify.annotations.Nullable;

/** The only code that writes a decision. */
final class DecisionSlot {
  private DecisionSlot() {}

  /**
   * Writes the decision of {@code change} and its group unless it has one, and returns the change
   * with whichever decision the slot holds. A COMMIT publishes the new schema versions in the same
   * log entry.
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
    if (outcome == Outcome.COMMIT) {
      for (Change member : state.listMembers(change)) {
        Table table = state.catalog.findTable(member.tableId()).orElseThrow();
        state.putTable(
            table.withRevision(
                new SchemaRevision(member.targetVersion(), member.changeId(), member.plan())));
      }
    }
    String detail = reason == null ? outcome.name() : outcome + ": " + reason;
    Decision decision = new Decision(outcome, reason, state.lease.epoch(), timestampMillis);
    TimelineEvent event = state.createEvent(timestampMillis, TimelineEvent.Kind.DECIDED, detail);
    return state.updateMembers(change, member -> member.withDecision(decision).withEvent(event));
  }
}
