package dev.lockstep.client;

import dev.lockstep.core.OptionalField;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangeGroup;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.ChangeProgress;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.Decision;
import dev.lockstep.core.model.Outcome;
import dev.lockstep.core.model.Retention;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.core.model.TimelineEvent;
import dev.lockstep.core.participant.BlockedOperation;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a client is told about a change. In state UNKNOWN, only the id and the reason are known.
 *
 * @param table the names in {@code tables}, separated by commas
 * @param strategy COPY if any table is copied
 * @param percent that of the slowest shard; a lower bound unless {@link #isPercentKnown}
 * @param reason the cause of the state ABORTED or UNKNOWN
 * @param waitingFor what a running change needs for its next transition
 * @param submittedAt an ISO 8601 instant, as is {@code decidedAt}
 * @param progress null unless the change is running and a coordinator answered
 * @param blocked the shards that cannot apply the decision; empty unless they were asked
 * @param retention null unless the change is retained or reverts a retained one
 */
public record ChangeStatus(
    @Nullable String id,
    @Nullable String table,
    ChangeState state,
    String phase,
    double percent,
    long epoch,
    @Nullable String reason,
    @Nullable String waitingFor,
    @Nullable Strategy strategy,
    List<String> statements,
    @Nullable String submittedAt,
    @Nullable String decidedAt,
    @Nullable ChangeControls controls,
    @Nullable ChangeProgress progress,
    List<TimelineEvent> events,
    @OptionalField List<BlockedOperation> blocked,
    @OptionalField List<MoveSummary> moves,
    @OptionalField List<String> tables,
    @OptionalField @Nullable RetentionStatus retention) {

  /** Returns the status UNKNOWN; {@code changeId} is null if the newest change was requested. */
  public static ChangeStatus ofUnknown(
      @Nullable String changeId, MetadataUnavailableException cause) {
    return new ChangeStatus(
        changeId,
        null,
        ChangeState.UNKNOWN,
        "UNKNOWN",
        0,
        0,
        cause.getMessage(),
        "a metadata quorum",
        null,
        List.of(),
        null,
        null,
        null,
        null,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        null);
  }

  /** {@code members} are the changes of one group, in its order. */
  public static ChangeStatus of(List<Change> members, @Nullable ChangeProgress progress) {
    Change change = members.getFirst();
    List<String> tables =
        members.stream().filter(member -> member.tableId() != 0).map(Change::tableName).toList();
    boolean copies = members.stream().anyMatch(member -> member.plan().strategy() == Strategy.COPY);
    Decision decision = change.decision();
    boolean isTombstone = change.tableId() == 0;
    String waitingFor = progress == null ? "a coordinator" : progress.waitingFor();
    return new ChangeStatus(
        change.changeId(),
        isTombstone ? null : String.join(", ", tables),
        change.state(),
        change.phase().name(),
        change.hasOutcome(Outcome.COMMIT) ? 100 : progress == null ? 0 : progress.percent(),
        change.epoch(),
        change.reason(),
        change.state() == ChangeState.RUNNING ? waitingFor : null,
        isTombstone ? null : copies ? Strategy.COPY : change.plan().strategy(),
        change.listSubmittedStatements(),
        Instant.ofEpochMilli(change.events().getFirst().timestampMillis()).toString(),
        decision == null ? null : Instant.ofEpochMilli(decision.timestampMillis()).toString(),
        change.controls(),
        progress,
        change.events(),
        List.of(),
        members.stream().flatMap(member -> MoveSummary.listMoves(member.plan()).stream()).toList(),
        tables,
        RetentionStatus.describeGroup(members));
  }

  List<String> listMemberIds() {
    if (retention != null && retention.reverseId().equals(id)) {
      return ChangeGroup.createChangeIds(retention.retainedId(), tables.size()).stream()
          .map(Retention::getReverseId)
          .toList();
    }
    return id == null ? List.of() : ChangeGroup.createChangeIds(id, tables.size());
  }

  ChangeStatus withPercent(double newPercent) {
    return withObservations(newPercent, blocked);
  }

  ChangeStatus withObservations(double newPercent, List<BlockedOperation> newBlocked) {
    return new ChangeStatus(
        id,
        table,
        state,
        phase,
        newPercent,
        epoch,
        reason,
        waitingFor,
        strategy,
        statements,
        submittedAt,
        decidedAt,
        controls,
        progress,
        events,
        newBlocked,
        moves,
        tables,
        retention);
  }

  public boolean isPercentKnown() {
    return isFinal()
        || phase.equals(ChangePhase.SUBMITTED.name())
        || (progress != null && progress.unknownShardIds().isEmpty());
  }

  /**
   * Returns the phase for display. The protocol's phase COPYING lasts until the vote, whether or
   * not rows are being copied.
   */
  public String getActivity() {
    if (!phase.equals(ChangePhase.COPYING.name())) {
      return phase;
    } else if (controls != null && controls.paused()) {
      return "PAUSED";
    } else if (progress == null || !progress.unknownShardIds().isEmpty()) {
      return "WAITING";
    } else if (progress.slowestShards().isEmpty()) {
      return "READY";
    }
    return strategy == Strategy.IN_PLACE && moves.isEmpty() ? "PREPARING" : phase;
  }

  public boolean isFinal() {
    return state == ChangeState.COMMITTED || state == ChangeState.ABORTED;
  }
}
