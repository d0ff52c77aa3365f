package dev.lockstep.coordinator.notification;

import dev.lockstep.client.MetadataClient;
import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.common.Json;
import dev.lockstep.common.PeriodicTask;
import dev.lockstep.core.metadata.NotificationCommand;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.Notification;
import dev.lockstep.core.model.TimelineEvent;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Posts the timeline of each change that has a {@link Notification}, in order and at least once.
 * Each change has its own thread, and the protocol waits for none. The position is in the metadata,
 * so the next lease holder continues, also with a finished change. Thread-safe.
 */
public final class Notifier implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Notifier.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(1);

  /** A failed attempt is not repeated for an older event. */
  private static final Duration MAX_EVENT_AGE = Duration.ofDays(1);

  private final MetadataClient metadata;
  private final BooleanSupplier holdsLease;
  private final PeriodicTask polling;
  private final Map<String, Thread> threadsByChangeId = new ConcurrentHashMap<>();

  public Notifier(MetadataClient metadata, BooleanSupplier holdsLease) {
    this.metadata = metadata;
    this.holdsLease = holdsLease;
    this.polling = new PeriodicTask("notifications", POLL_INTERVAL, this::startDeliveries);
  }

  public void start() {
    polling.start();
  }

  /** Only a change whose thread had ended before the read is certain to have a current position. */
  private void startDeliveries() {
    threadsByChangeId.values().removeIf(thread -> !thread.isAlive());
    if (!holdsLease.getAsBoolean()) {
      return;
    }
    try {
      for (List<Change> members : metadata.query(new Query.ListNotifyingChanges()).listGroups()) {
        threadsByChangeId.computeIfAbsent(
            members.getFirst().changeId(),
            _ -> Thread.startVirtualThread(() -> deliverEvents(members)));
      }
    } catch (MetadataUnavailableException failure) {
      LOG.debug("cannot read the pending notifications", failure);
    }
  }

  private void deliverEvents(List<Change> members) {
    Change change = members.getFirst();
    Notification notification = Objects.requireNonNull(change.options().notification());
    // A URL is the operator's choice, so the client follows no redirect.
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      for (int index = notification.processedEventCount();
          index < change.events().size();
          index++) {
        TimelineEvent event = change.events().get(index);
        if (Notification.isTransition(event)) {
          postWithRetries(client, notification.url(), TransitionMessage.of(members, index), event);
          metadata.execute(new NotificationCommand.AcknowledgeEvents(change.changeId(), index + 1));
        }
      }
    } catch (InterruptedException | MetadataUnavailableException failure) {
      LOG.debug("change={} has notifications left for a later poll", change.changeId(), failure);
    }
  }

  private void postWithRetries(
      HttpClient client, String url, TransitionMessage message, TimelineEvent event)
      throws InterruptedException {
    for (long delayMillis = MIN_RETRY_DELAY.toMillis();
        holdsLease.getAsBoolean();
        delayMillis = Math.min(2 * delayMillis, MAX_RETRY_DELAY.toMillis())) {
      String problem;
      boolean isPermanent = false;
      try {
        int status = postMessage(client, url, message);
        if (status / 100 == 2) {
          return;
        }
        problem = "HTTP status " + status;
        isPermanent = status < 500 && status != 408 && status != 429;
      } catch (IOException | IllegalArgumentException failure) {
        // The message of the exception can contain the URL.
        problem = failure.getClass().getSimpleName();
      }
      boolean isDiscarded =
          isPermanent
              || System.currentTimeMillis() - event.timestampMillis() > MAX_EVENT_AGE.toMillis();
      LOG.warn(
          "change={} notification {} failed with {}, and is {}",
          message.id(),
          message.sequence(),
          problem,
          isDiscarded ? "discarded" : "repeated in " + delayMillis + " ms");
      if (isDiscarded) {
        return;
      }
      Thread.sleep(delayMillis);
    }
    throw new InterruptedException("this coordinator has lost the lease");
  }

  /** Returns the status code, without waiting for the body of the response. */
  private static int postMessage(HttpClient client, String url, TransitionMessage message)
      throws IOException, InterruptedException {
    HttpResponse<InputStream> response =
        client.send(
            HttpRequest.newBuilder(URI.create(url))
                .timeout(REQUEST_TIMEOUT)
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofByteArray(Json.toBytes(message)))
                .build(),
            HttpResponse.BodyHandlers.ofInputStream());
    response.body().close();
    return response.statusCode();
  }

  @Override
  public void close() {
    polling.close();
    threadsByChangeId.values().forEach(Thread::interrupt);
  }
}
