package dev.lockstep.core.metadata;

import dev.lockstep.core.TypeName;

/** Commands on the notifications of a change. The result is ChangeResult or Rejected. */
public sealed interface NotificationCommand extends Command {
  /**
   * Records that the first {@code eventCount} events of the timeline need no further attempt. The
   * count only grows, so the command requires no epoch.
   */
  @TypeName("AcknowledgeEvents")
  record AcknowledgeEvents(String changeId, int eventCount) implements NotificationCommand {}
}
