package dev.lockstep.simulator.kernel;

import java.util.ArrayList;
import java.util.List;

/**
 * A process that can crash, pause and lose its network. Its monotonic clock has an arbitrary origin
 * and drifts by up to 4%. A crash discards its timers and callbacks; a pause defers them.
 */
public abstract class SimulatedNode {
  protected final Scheduler scheduler;

  private final String name;
  private final double clockRate;
  private final long clockOriginMillis;
  private final List<Runnable> deferredActions = new ArrayList<>();
  private int incarnation;
  private boolean running;
  private boolean paused;
  boolean inboundBlocked;
  boolean outboundBlocked;

  protected SimulatedNode(Scheduler scheduler, String name) {
    this.scheduler = scheduler;
    this.name = name;
    this.clockRate = 0.96 + scheduler.drawInt(81) / 1000.0;
    this.clockOriginMillis = scheduler.drawInt(2_000_000) - 1_000_000L;
  }

  /** Resets the volatile state and starts the timers of a new incarnation. */
  protected abstract void initializeProcess();

  public final long getMonotonicMillis() {
    return clockOriginMillis + (long) (scheduler.getNowMillis() * clockRate);
  }

  public final String getName() {
    return name;
  }

  public final boolean isRunning() {
    return running;
  }

  /** Starts the process unless it is running. */
  public final void start() {
    if (!running) {
      running = true;
      scheduler.recordEvent("start", name);
      initializeProcess();
    }
  }

  public final void crash() {
    scheduler.recordEvent("crash", name);
    running = false;
    paused = false;
    incarnation++;
    deferredActions.clear();
  }

  public final void pause() {
    scheduler.recordEvent("pause", name);
    paused = true;
  }

  /** Runs the deferred actions in a random order, as threads do after SIGCONT. */
  public final void resume() {
    paused = false;
    deferredActions.forEach(action -> scheduleTimer(scheduler.drawInt(10), action));
    deferredActions.clear();
  }

  public final void blockNetwork(boolean inbound, boolean outbound) {
    scheduler.recordEvent(
        inbound || outbound ? "network partition" : "network restored", name, inbound, outbound);
    inboundBlocked = inbound;
    outboundBlocked = outbound;
  }

  /** Ends every fault of this node. */
  public final void recover() {
    inboundBlocked = false;
    outboundBlocked = false;
    resume();
    start();
  }

  /** Runs {@code action} in the current incarnation after {@code delayMillis}. */
  public final void scheduleTimer(long delayMillis, Runnable action) {
    int expectedIncarnation = incarnation;
    scheduler.schedule(delayMillis, () -> runAction(expectedIncarnation, action));
  }

  /** Runs {@code action} periodically until the next crash. */
  protected final void schedulePeriodicTimer(int intervalMillis, Runnable action) {
    scheduleTimer(
        intervalMillis,
        () -> {
          schedulePeriodicTimer(intervalMillis, action);
          action.run();
        });
  }

  protected final int getIncarnation() {
    return incarnation;
  }

  final void runAction(int expectedIncarnation, Runnable action) {
    if (!running || incarnation != expectedIncarnation) {
      return;
    }
    if (paused) {
      deferredActions.add(action);
    } else {
      action.run();
    }
  }
}
