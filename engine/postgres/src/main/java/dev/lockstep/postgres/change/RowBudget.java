package dev.lockstep.postgres.change;

import dev.lockstep.core.model.ChangeControls;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;

/** The operator's controls of one change, and the rows that its rate limit permits. Thread-safe. */
final class RowBudget {
  private static final Duration MAX_BURST_TIME = Duration.ofMillis(250);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private static final Duration WINDOW_EXTENSION = Duration.ofSeconds(10);

  private final DiskGuard disk;
  private final ReentrantLock queue = new ReentrantLock(true);
  private final AtomicLong unchargedRowCount = new AtomicLong();
  private volatile ChangeControls controls = ChangeControls.DEFAULT;
  private volatile long extendedUntilNanos = System.nanoTime();

  // Guarded by queue.
  private double rowCredit;
  private long lastCreditNanos = System.nanoTime();

  RowBudget(DiskGuard disk) {
    this.disk = disk;
  }

  /** Returns controls in which a closed window counts as a pause, unless it is extended. */
  ChangeControls getControls() {
    ChangeControls current = controls;
    return current.waitsForWindow() && System.nanoTime() - extendedUntilNanos >= 0
        ? current.withPaused(true)
        : current;
  }

  void extendWindow() {
    extendedUntilNanos = System.nanoTime() + WINDOW_EXTENSION.toNanos();
  }

  void setControls(ChangeControls controls) {
    this.controls = controls;
  }

  boolean isPaused() throws InterruptedException {
    return getControls().paused() || disk.findShortage(0).isPresent();
  }

  double computeRowCount(Duration duration) {
    long rate = controls.maxRowsPerSecond();
    return rate == 0 ? Double.POSITIVE_INFINITY : rate * (duration.toNanos() / 1e9);
  }

  void awaitRows(long rowCount) throws InterruptedException {
    queue.lockInterruptibly();
    try {
      rowCredit = Math.min(rowCredit + collectCredit(), computeRowCount(MAX_BURST_TIME));
      rowCredit -= (double) (rowCount + unchargedRowCount.getAndSet(0));
      while (rowCredit < 0 || isPaused()) {
        Thread.sleep(POLL_INTERVAL);
        rowCredit += collectCredit();
      }
    } finally {
      queue.unlock();
    }
  }

  void chargeLater(long rowCount) {
    // A limit that is set later does not apply to the rows that were copied without one.
    if (controls.maxRowsPerSecond() > 0) {
      unchargedRowCount.addAndGet(rowCount);
    }
  }

  private double collectCredit() {
    Duration elapsed = Duration.ofNanos(System.nanoTime() - lastCreditNanos);
    lastCreditNanos += elapsed.toNanos();
    return getControls().paused() ? 0 : computeRowCount(elapsed);
  }
}
