package dev.lockstep.common;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Measures how much of the processor time that this machine requests its hypervisor gives to other
 * machines. That share persists for minutes, and also shows at a low load. Thread-safe. See
 * journal/steal-time.md.
 */
public final class StealMonitor {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(5);
  private static final int MAX_SAMPLE_COUNT = 5;

  /** Counts as received in each interval, so that a few ticks of an idle machine prove nothing. */
  private static final double MIN_BUSY_SECONDS = 0.5;

  /** The monitor of this machine, which measures only after {@link #startSampling}. */
  public static final StealMonitor INSTANCE = new StealMonitor();

  private final Deque<ProcessorTimes> samples = new ArrayDeque<>();
  private boolean started;

  StealMonitor() {}

  /** Idempotent. The samples continue until the process exits. */
  public synchronized void startSampling() {
    if (!started) {
      started = true;
      new PeriodicTask("steal time", SAMPLE_INTERVAL, () -> addSample(ProcessorTimes.readTimes()))
          .start();
    }
  }

  synchronized void addSample(ProcessorTimes sample) {
    samples.addLast(sample);
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.removeFirst();
    }
  }

  /** Returns the share of the last 20 s, from 0 to below 1. */
  public synchronized double getStolenShare() {
    if (samples.size() < 2) {
      return 0;
    }
    ProcessorTimes first = samples.getFirst();
    ProcessorTimes last = samples.getLast();
    double stolenSeconds = Math.max(0, last.getStolenSeconds() - first.getStolenSeconds());
    double busySeconds = Math.max(0, last.getBusySeconds() - first.getBusySeconds());
    return stolenSeconds
        / (stolenSeconds + busySeconds + MIN_BUSY_SECONDS * (MAX_SAMPLE_COUNT - 1));
  }
}
