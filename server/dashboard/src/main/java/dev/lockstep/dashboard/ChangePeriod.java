package dev.lockstep.dashboard;

import dev.lockstep.client.ChangeStatus;
import dev.lockstep.core.model.TimelineEvent;

/** When a change ran. {@code endMillis} is the current time while it is running. */
record ChangePeriod(long startMillis, long endMillis, boolean isRunning) {
  static ChangePeriod of(ChangeStatus status, long nowMillis) {
    // The timestamps come from the clocks of several hosts, so they are not monotonic.
    var times =
        status.events().stream().mapToLong(TimelineEvent::timestampMillis).summaryStatistics();
    return new ChangePeriod(
        times.getMin(),
        status.isFinal() ? times.getMax() : Math.max(nowMillis, times.getMax()),
        !status.isFinal());
  }
}
