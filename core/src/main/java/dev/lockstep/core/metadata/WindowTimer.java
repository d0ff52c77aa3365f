package dev.lockstep.core.metadata;

import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.ChangeWindow;
import dev.lockstep.core.model.TimelineEvent;

/**
 * Opens and closes the windows of changes by the timestamps of log entries, so that it needs no
 * coordinator. Runs on the state machine's thread.
 */
record WindowTimer(MetadataState state) {
  /** An open vote runs to its end, and a decided change must be applied at any time. */
  void updateWindow(Change change, long timestampMillis) {
    ChangeWindow window = change.controls().window();
    if (window == null
        || (change.phase() != ChangePhase.SUBMITTED && change.phase() != ChangePhase.COPYING)) {
      return;
    }

    ChangeWindow next = window.advanceTo(timestampMillis, state.quorumClockMillis);
    if (next.equals(window)) {
      return;
    }
    ChangeControls controls = change.controls().withWindow(next);
    TimelineEvent event =
        state.createEvent(
            timestampMillis,
            TimelineEvent.Kind.CONTROL,
            "window " + window.formatHours() + (next.closed() ? " closed" : " opened"));
    // The deadline of an interrupted vote would expire before the next vote may open.
    state.updateActiveMembers(
        change,
        member ->
            member
                .withChange(member.change().withControls(controls).withEvent(event))
                .withDecisionDeadline(0));
  }

  /** Returns whether the shard timeout applies. It starts again when the window opens. */
  boolean appliesShardTimeout(Change change) {
    ChangeWindow window = change.controls().window();
    return window == null
        || (!window.closed()
            && (window.openedAtClockMillis() == 0
                || state.quorumClockMillis - window.openedAtClockMillis()
                    >= change.options().shardTimeoutMillis()));
  }
}
