package dev.lockstep.core.model;

import java.util.Set;

/**
 * The receiver of a change's transitions.
 *
 * @param url an HTTP or HTTPS URL. It can contain a secret, so no status or log shows it.
 * @param processedEventCount the number of timeline events that need no further attempt
 */
public record Notification(String url, int processedEventCount) {
  /** These events concern the cluster, and leave the change in its state. */
  private static final Set<TimelineEvent.Kind> CLUSTER_KINDS =
      Set.of(TimelineEvent.Kind.TAKEOVER, TimelineEvent.Kind.FAILOVER);

  public static boolean isTransition(TimelineEvent event) {
    return !CLUSTER_KINDS.contains(event.kind());
  }

  /** Returns whether {@code change} has a transition to post. A group posts as its first member. */
  public static boolean isPending(Change change) {
    Notification notification = change.options().notification();
    return notification != null
        && change.findGroupId().equals(change.changeId())
        && change.events().stream()
            .skip(notification.processedEventCount)
            .anyMatch(Notification::isTransition);
  }
}
