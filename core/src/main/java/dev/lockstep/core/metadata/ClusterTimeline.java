package dev.lockstep.core.metadata;

import dev.lockstep.core.model.TimelineEvent;
import java.util.List;

/** The recent takeovers and failovers, oldest first. */
public record ClusterTimeline(List<TimelineEvent> events) {
  /** Returns whether the last accepted loss of {@code shardId} awaits its repair. */
  public boolean isRepairPending(int shardId) {
    for (TimelineEvent event : events.reversed()) {
      if (event.isDataLossOf(shardId)
          || event.detail().equals(TimelineEvent.formatRepair(shardId))) {
        return event.detail().endsWith(TimelineEvent.PENDING_REPAIR_TEXT);
      }
    }
    return false;
  }
}
