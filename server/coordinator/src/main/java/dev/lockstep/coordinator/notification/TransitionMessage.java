package dev.lockstep.coordinator.notification;

import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.Outcome;
import dev.lockstep.core.model.TimelineEvent;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The JSON body of a notification.
 *
 * @param sequence the index of the event in the change's timeline; a repetition has the same one
 * @param state that of the change just after the event
 * @param reason the cause of the state ABORTED
 * @param time an ISO 8601 instant
 * @param text one line for a chat service
 */
record TransitionMessage(
    String id,
    String table,
    int sequence,
    TimelineEvent.Kind event,
    String detail,
    ChangeState state,
    @Nullable String reason,
    long epoch,
    String time,
    String text) {
  /** {@code members} are the changes of one group, in its order. */
  static TransitionMessage of(List<Change> members, int sequence) {
    Change change = members.getFirst();
    TimelineEvent event = change.events().get(sequence);
    TimelineEvent.Kind finalKind =
        change.hasOutcome(Outcome.ABORT) ? TimelineEvent.Kind.DECIDED : TimelineEvent.Kind.FINISHED;
    boolean isFinal =
        change.events().stream().limit(sequence + 1L).anyMatch(past -> past.kind() == finalKind);
    ChangeState state = isFinal ? change.state() : ChangeState.RUNNING;
    String table = String.join(", ", members.stream().map(Change::tableName).toList());
    return new TransitionMessage(
        change.changeId(),
        table,
        sequence,
        event.kind(),
        event.detail(),
        state,
        isFinal ? change.reason() : null,
        event.epoch(),
        Instant.ofEpochMilli(event.timestampMillis()).toString(),
        "change %s of %s is %s: %s %s"
            .formatted(change.changeId(), table, state, event.kind(), event.detail())
            .strip());
  }
}
