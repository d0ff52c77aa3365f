package dev.lockstep.simulator.kernel;

import java.util.Optional;
import java.util.function.Consumer;

/** Request and reply messages that can be lost, delayed, duplicated and reordered. */
public final class Network {
  private static final int MAX_NORMAL_DELAY_MILLIS = 5;

  private final Scheduler scheduler;
  private double faultProbability;

  /** The server side of a call. It replies at most once, at any later time. */
  public interface Handler<R> {
    void handleRequest(Consumer<R> reply);
  }

  public Network(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Sets the probability, per message, of each of loss, duplication and a delay of up to 8 s. */
  public void setFaultProbability(double faultProbability) {
    this.faultProbability = faultProbability;
  }

  /**
   * Runs {@code handler} on {@code server}. Unless the client crashes, {@code callback} runs once:
   * with the first reply, or empty after the timeout.
   */
  public <R> void call(
      SimulatedNode client,
      SimulatedNode server,
      long timeoutMillis,
      Handler<R> handler,
      Consumer<Optional<R>> callback) {
    int incarnation = client.getIncarnation();
    PendingCall<R> pending = new PendingCall<>(callback);
    client.scheduleTimer(timeoutMillis, () -> pending.complete(Optional.empty()));
    Consumer<R> reply =
        result ->
            sendMessage(
                server,
                client,
                () -> client.runAction(incarnation, () -> pending.complete(Optional.of(result))));
    sendMessage(
        client,
        server,
        () -> {
          if (server.isRunning()) {
            server.runAction(server.getIncarnation(), () -> handler.handleRequest(reply));
          } else if (scheduler.drawBoolean(0.5)) {
            // The connection is refused if the process is dead but its host is up.
            client.runAction(incarnation, () -> pending.complete(Optional.empty()));
          }
        });
  }

  private void sendMessage(SimulatedNode sender, SimulatedNode receiver, Runnable delivery) {
    scheduler.incrementCounter("message");
    if (sender.outboundBlocked || receiver.inboundBlocked || drawFault("message lost")) {
      return;
    }
    scheduler.schedule(drawDelayMillis(), delivery);
    if (drawFault("message duplicated")) {
      scheduler.schedule(drawDelayMillis(), delivery);
    }
  }

  private int drawDelayMillis() {
    return 1
        + scheduler.drawInt(
            drawFault("message delayed") ? 64 << scheduler.drawInt(8) : MAX_NORMAL_DELAY_MILLIS);
  }

  private boolean drawFault(String kind) {
    boolean fault = scheduler.drawBoolean(faultProbability);
    if (fault) {
      scheduler.incrementCounter(kind);
    }
    return fault;
  }

  private static final class PendingCall<R> {
    private final Consumer<Optional<R>> callback;
    private boolean completed;

    PendingCall(Consumer<Optional<R>> callback) {
      this.callback = callback;
    }

    void complete(Optional<R> result) {
      if (!completed) {
        completed = true;
        callback.accept(result);
      }
    }
  }
}
