package dev.lockstep.core.model;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The metadata record of a schema change. A tombstone has {@code tableId} 0 and an empty plan.
 *
 * @param epoch the latest coordinator epoch under which the change ran
 * @param events the timeline, oldest first and never empty
 */
public record Change(
    String changeId,
    long tableId,
    String tableName,
    long sourceVersion,
    long targetVersion,
    ChangePlan plan,
    ChangeOptions options,
    ChangeControls controls,
    ChangePhase phase,
    @Nullable Decision decision,
    long epoch,
    List<TimelineEvent> events) {

  /**
   * Returns the state to report. A COMMIT is reported only when no shard can serve the old version.
   */
  public ChangeState state() {
    if (hasOutcome(Outcome.ABORT)) {
      return ChangeState.ABORTED;
    }
    return phase == ChangePhase.FINISHED ? ChangeState.COMMITTED : ChangeState.RUNNING;
  }

  /** Returns the cause of the abort, or null if the change has not aborted. */
  public @Nullable String reason() {
    return decision == null ? null : decision.reason();
  }

  public boolean hasOutcome(Outcome outcome) {
    return decision != null && decision.outcome() == outcome;
  }

  /** Returns the ids of the changes that share this one's decision, including its own. */
  public List<String> listMemberIds() {
    ChangeGroup group = plan.group();
    return group == null ? List.of(changeId) : group.changeIds();
  }

  /** Returns the id under which clients know this change. */
  public String findGroupId() {
    return listMemberIds().getFirst();
  }

  /** Returns the statements that were submitted under this change's id. */
  public List<String> listSubmittedStatements() {
    return ChangeGroup.listSubmittedStatements(plan);
  }

  /** Returns the reason for refusing another change of the table while this one runs. */
  public String describeConflict() {
    return (plan.reversal() == null
            ? "change %s is running on table \"%s\""
            : "change %s retains the previous schema of table \"%s\" until it expires or is"
                + " cancelled")
        .formatted(findGroupId(), tableName);
  }

  /** Returns the postponed change that reverts this one, whose plan must have a retention. */
  public Change createReverseChange(TimelineEvent submission) {
    ChangePlan reversePlan = Retention.createReversePlan(changeId, plan);
    return new Change(
        Retention.getReverseId(changeId),
        tableId,
        tableName,
        targetVersion,
        Objects.requireNonNull(plan.retention()).reverseVersion(),
        reversePlan,
        new ChangeOptions(
            reversePlan.strategy(),
            RecoveryPolicy.RESUME,
            options.shardTimeoutMillis(),
            Reversal.INITIAL_CONTROLS),
        Reversal.INITIAL_CONTROLS,
        ChangePhase.COPYING,
        null,
        submission.epoch(),
        List.of(submission));
  }

  /** Returns the wall-clock time at which this reverse change expires. */
  public long getExpiryMillis() {
    return events.getFirst().timestampMillis()
        + Objects.requireNonNull(plan.reversal()).durationMillis();
  }

  public Change withPlan(ChangePlan newPlan) {
    return new Change(
        changeId,
        tableId,
        tableName,
        sourceVersion,
        targetVersion,
        newPlan,
        options,
        controls,
        phase,
        decision,
        epoch,
        events);
  }

  public Change withOptions(ChangeOptions newOptions) {
    return new Change(
        changeId,
        tableId,
        tableName,
        sourceVersion,
        targetVersion,
        plan,
        newOptions,
        controls,
        phase,
        decision,
        epoch,
        events);
  }

  public Change withControls(ChangeControls newControls) {
    return new Change(
        changeId,
        tableId,
        tableName,
        sourceVersion,
        targetVersion,
        plan,
        options,
        newControls,
        phase,
        decision,
        epoch,
        events);
  }

  public Change withPhase(ChangePhase newPhase) {
    return new Change(
        changeId,
        tableId,
        tableName,
        sourceVersion,
        targetVersion,
        plan,
        options,
        controls,
        newPhase,
        decision,
        epoch,
        events);
  }

  public Change withDecision(Decision newDecision) {
    return new Change(
        changeId,
        tableId,
        tableName,
        sourceVersion,
        targetVersion,
        plan,
        options,
        controls,
        ChangePhase.APPLYING,
        newDecision,
        epoch,
        events);
  }

  /** Appends {@code event} to the timeline and adopts its epoch. */
  public Change withEvent(TimelineEvent event) {
    return new Change(
        changeId,
        tableId,
        tableName,
        sourceVersion,
        targetVersion,
        plan,
        options,
        controls,
        phase,
        decision,
        event.epoch(),
        Stream.concat(events.stream(), Stream.of(event)).toList());
  }
}
