package dev.lockstep.core.metadata;

import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.Notification;

/** Stores how far a change's notifications were posted. Runs on the state machine's thread. */
record NotificationHandler(MetadataState state) {
  CommandResult acknowledgeEvents(NotificationCommand.AcknowledgeEvents command) {
    Change change = state.changes.get(command.changeId());
    Notification notification = change == null ? null : change.options().notification();
    if (change == null || notification == null) {
      return ChangeHandler.rejectUnknownChange(command.changeId());
    }
    int eventCount =
        Math.clamp(
            command.eventCount(), notification.processedEventCount(), change.events().size());
    return state.putChange(
        change.withOptions(
            change.options().withNotification(new Notification(notification.url(), eventCount))));
  }
}
