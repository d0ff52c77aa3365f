package dev.lockstep.core.metadata;

import dev.lockstep.core.metadata.CommandResult.Rejected;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.PartitionKey;
import dev.lockstep.core.model.Retention;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TimelineEvent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Admits retained changes, and records their reverse changes at the COMMIT. Runs on the state
 * machine's thread.
 */
record RetentionHandler(MetadataState state) {
  /** Returns why the retentions of {@code members} cannot be submitted, or null if they can. */
  @Nullable Rejected validateRetentions(List<ChangeCommand.Submit> members) {
    boolean isRetained = members.getFirst().plan().retention() != null;
    for (ChangeCommand.Submit member : members) {
      Retention retention = member.plan().retention();
      String reverseId = Retention.getReverseId(member.changeId());
      if (member.plan().reversal() != null
          || (retention != null) != isRetained
          || (retention != null && retention.durationMillis() <= 0)) {
        return new Rejected(
            RejectionCode.INVALID_ARGUMENT,
            "plan.reversal must be null, and plan.retention must be null in all members or have a"
                + " positive durationMillis in all");
      } else if (retention != null
          && !retention.hiddenObjects().isEmpty()
          && !runsOnlyInPlace(member.plan())) {
        return new Rejected(
            RejectionCode.INVALID_ARGUMENT,
            "retention.hiddenObjects requires the strategy IN_PLACE and no moves");
      } else if (isRetained && state.changes.containsKey(reverseId)) {
        return new Rejected(
            RejectionCode.DUPLICATE_CHANGE_ID,
            "change %s needs the id %s for its reverse change, but that id was already used"
                .formatted(member.changeId(), reverseId));
      }
    }
    return null;
  }

  private static boolean runsOnlyInPlace(ChangePlan plan) {
    return plan.strategy() == Strategy.IN_PLACE && plan.moves().isEmpty() && !plan.isScheduled();
  }

  /** Rejects an unknown {@code changeId} that the COMMIT of a running change would use. */
  @Nullable Rejected checkUnreserved(String changeId) {
    return state.activeChanges.values().stream()
        .map(ActiveChange::change)
        .filter(change -> change.plan().retention() != null && change.decision() == null)
        .filter(change -> Retention.getReverseId(change.changeId()).equals(changeId))
        .findFirst()
        .map(
            change ->
                new Rejected(
                    RejectionCode.DUPLICATE_CHANGE_ID,
                    "the id %s is reserved for the reverse of change %s, which has not committed yet"
                        .formatted(changeId, change.findGroupId())))
        .orElse(null);
  }

  /** Allocates the version of the reverse change, which returns to the schema of {@code table}. */
  ChangePlan allocateReverseVersion(Table table, ChangePlan plan) {
    Retention retention = plan.retention();
    if (retention == null) {
      return plan;
    }
    state.raiseFormatVersion(MetadataSnapshot.RETENTION_FORMAT_VERSION);
    ChangePlan reversePlan = retention.reversePlan().withResultingSchema(table.schema());
    PartitionKey key = table.findSubpartitionKey();
    return plan.withRetention(
        new Retention(
            retention.durationMillis(),
            key == null ? reversePlan : reversePlan.withSubpartitionKey(key),
            retention.addedColumns(),
            retention.hiddenObjects(),
            ++state.lastSchemaVersion));
  }

  /** The record of the COMMIT of {@code members} is also every shard's intent for the reverse. */
  void recordReverseChanges(List<ActiveChange> members, long timestampMillis) {
    for (ActiveChange member : members) {
      Change change = member.change();
      if (change.plan().retention() != null) {
        TimelineEvent event =
            state.createEvent(
                timestampMillis, TimelineEvent.Kind.SUBMITTED, "reverts " + change.findGroupId());
        Change reverse = change.createReverseChange(event);
        state.putActiveChange(
            new ActiveChange(
                reverse.withPlan(new MoveHandler(state).allocatePartitionIds(reverse.plan())),
                member.intentShardIds(),
                event.epoch(),
                0,
                0));
      }
    }
  }
}
