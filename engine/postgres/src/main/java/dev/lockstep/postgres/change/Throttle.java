package dev.lockstep.postgres.change;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.ChangeControls;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Admits the bulk tasks of one change: copy chunks, index builds and verification scans. It obeys
 * the operator's controls, client write latency and standby lag. Thread-safe; tasks are admitted in
 * arrival order.
 */
public final class Throttle {
  /** A task that may keep {@code workerCount} processors busy. */
  @FunctionalInterface
  public interface BulkTask<T> {
    T call(int workerCount) throws SQLException, InterruptedException;
  }

  /** The free space that a change leaves to client writes and WAL. */
  public static final long DISK_RESERVE_BYTES = 512L << 20;

  private static final double MIN_RATE_TO_GROWTH_RATIO = 6;
  private static final Duration MAX_BURST_TIME = Duration.ofMillis(250);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration MAX_IDLE_TIME = Duration.ofSeconds(2);

  private final ShardEnvironment environment;
  private final ChangeConnections connections;
  private final int maxWorkerCount;
  private final ReentrantLock admissionQueue = new ReentrantLock(true);
  private final ReentrantLock rateQueue = new ReentrantLock(true);
  private final ReentrantLock stateLock = new ReentrantLock();
  private final Condition taskEnded = stateLock.newCondition();
  private final LatencyController controller;
  private final WorkerAllowance allowance;
  private final AtomicLong unchargedRowCount = new AtomicLong();
  private volatile ChangeControls controls = ChangeControls.DEFAULT;
  private volatile @Nullable String waitReason;

  // Guarded by stateLock.
  private int busyWorkerCount;
  private long nextChunkNanos = System.nanoTime();
  private long idleUntilNanos = System.nanoTime();

  private final AtomicLong lastSampleNanos =
      new AtomicLong(System.nanoTime() - LatencyController.SAMPLE_INTERVAL.toNanos());
  private volatile Optional<String> replicationDelay =
      Optional.of("the first sample of the replication lag");

  // Guarded by rateQueue.
  private double rowCredit;
  private long lastCreditNanos = System.nanoTime();

  public Throttle(ShardEnvironment environment, ChangeConnections connections) {
    this.environment = environment;
    this.connections = connections;
    this.maxWorkerCount = environment.getMaxWorkerCount();
    this.controller = new LatencyController(environment.getWriteLatencyMonitor(), maxWorkerCount);
    this.allowance = controller.getAllowance();
  }

  public void setControls(ChangeControls controls) {
    this.controls = controls;
  }

  public boolean isPaused() {
    return controls.paused();
  }

  public int getMaxWorkerCount() {
    return maxWorkerCount;
  }

  /**
   * Reports how fast the partitions that are being built grow. Their capture costs clients until
   * the build ends, so latency never slows a build to near that rate.
   */
  public void recordGrowth(double bytesPerSecond) {
    stateLock.lock();
    try {
      allowance.setMinimumRate(MIN_RATE_TO_GROWTH_RATIO * bytesPerSecond);
    } finally {
      stateLock.unlock();
    }
  }

  /** Returns the number of copy chunks that may run at once. */
  public int getStreamCount() {
    stateLock.lock();
    try {
      return allowance.getStreamCount();
    } finally {
      stateLock.unlock();
    }
  }

  /** Returns the number of rows that the rate limit permits in {@code duration}. */
  public double getRowBudget(Duration duration) {
    long rate = controls.maxRowsPerSecond();
    return rate == 0 ? Double.POSITIVE_INFINITY : rate * (duration.toNanos() / 1e9);
  }

  /** Describes why no task is being admitted. */
  public Optional<String> findWait() {
    return Optional.ofNullable(waitReason);
  }

  /**
   * Checks that the disk keeps its reserve after {@code requiredBytes} more are written.
   *
   * @throws SQLException with state 53100 otherwise
   */
  public void checkFreeDisk(long requiredBytes) throws SQLException {
    long freeBytes = environment.getFreeDiskBytes();
    if (freeBytes - requiredBytes < DISK_RESERVE_BYTES) {
      throw new SQLException(
          "not enough disk space: %d MiB are free on %s, the change requires %d MiB more, and %d MiB are reserved for client writes"
              .formatted(
                  freeBytes >> 20,
                  environment.getFullestNodeName(),
                  requiredBytes >> 20,
                  DISK_RESERVE_BYTES >> 20),
          SqlState.DISK_FULL);
    }
  }

  /** Waits until the change is not paused and the rate limit permits {@code rowCount} more rows. */
  public void awaitRowBudget(long rowCount) throws InterruptedException {
    rateQueue.lockInterruptibly();
    try {
      rowCredit = Math.min(rowCredit + collectRowCredit(), getRowBudget(MAX_BURST_TIME));
      rowCredit -= (double) (rowCount + unchargedRowCount.getAndSet(0));
      while (rowCredit < 0 || controls.paused()) {
        Thread.sleep(POLL_INTERVAL);
        rowCredit += collectRowCredit();
      }
    } finally {
      rateQueue.unlock();
    }
  }

  /** Charges the difference between a task's actual and estimated row count to the next task. */
  public void correctRowBudget(long rowCountDifference) {
    unchargedRowCount.addAndGet(rowCountDifference);
  }

  /**
   * Waits for a free worker and runs {@code task}. The task receives its share of the free workers,
   * up to {@code usableWorkerCount}.
   */
  public <T> T runTask(int usableWorkerCount, BulkTask<T> task)
      throws SQLException, InterruptedException {
    return runTask(1, usableWorkerCount, task);
  }

  /** Runs a task that receives {@code minWorkerCount} workers even if fewer are free. */
  public <T> T runTask(int minWorkerCount, int usableWorkerCount, BulkTask<T> task)
      throws SQLException, InterruptedException {
    int workerCount = acquireWorkers(minWorkerCount, usableWorkerCount);
    long startNanos = System.nanoTime();
    try {
      return task.call(workerCount);
    } finally {
      releaseWorkers(workerCount, System.nanoTime() - startNanos);
    }
  }

  /**
   * Waits until a copy chunk of {@code byteCount} bytes may start. Chunks are spaced evenly,
   * because every client commit waits for the WAL that precedes it. They do not occupy the workers
   * of {@link #runTask}.
   */
  public void awaitChunk(long byteCount) throws SQLException, InterruptedException {
    OptionalLong delayNanos = OptionalLong.empty();
    while (delayNanos.isEmpty()) {
      sampleLoad();
      delayNanos = scheduleChunk(byteCount);
      Thread.sleep(Duration.ofNanos(delayNanos.orElse(POLL_INTERVAL.toNanos())));
    }
  }

  private OptionalLong scheduleChunk(long byteCount) {
    stateLock.lock();
    try {
      waitReason = findDelay();
      if (waitReason != null) {
        return OptionalLong.empty();
      }
      long now = System.nanoTime();
      long delayNanos = Math.max(0, nextChunkNanos - now);
      nextChunkNanos = now + delayNanos + allowance.getCopyNanos(byteCount);
      return OptionalLong.of(delayNanos);
    } finally {
      stateLock.unlock();
    }
  }

  private double collectRowCredit() {
    Duration elapsed = Duration.ofNanos(System.nanoTime() - lastCreditNanos);
    lastCreditNanos += elapsed.toNanos();
    return controls.paused() ? 0 : getRowBudget(elapsed);
  }

  private int acquireWorkers(int minWorkerCount, int usableWorkerCount)
      throws SQLException, InterruptedException {
    admissionQueue.lockInterruptibly();
    try {
      int workerCount = 0;
      while (workerCount == 0) {
        sampleLoad();
        workerCount = pollWorkers(minWorkerCount, Math.max(minWorkerCount, usableWorkerCount));
      }
      return workerCount;
    } finally {
      waitReason = null;
      admissionQueue.unlock();
    }
  }

  /** Takes free workers, or else waits briefly and returns 0. */
  @SuppressWarnings("WaitNotInLoop") // The loop is in acquireWorkers.
  private int pollWorkers(int minCount, int requestedCount) throws InterruptedException {
    stateLock.lock();
    try {
      waitReason = findDelay();
      int freeCount = allowance.getWorkerCount() - busyWorkerCount;
      if (waitReason != null || freeCount <= 0) {
        taskEnded.awaitNanos(POLL_INTERVAL.toNanos());
        return 0;
      }
      int workerCount =
          Math.clamp(freeCount / (1 + admissionQueue.getQueueLength()), minCount, requestedCount);
      busyWorkerCount += workerCount;
      return workerCount;
    } finally {
      stateLock.unlock();
    }
  }

  private void releaseWorkers(int workerCount, long busyNanos) {
    stateLock.lock();
    try {
      busyWorkerCount -= workerCount;
      idleUntilNanos =
          System.nanoTime() + Math.min(allowance.getIdleNanos(busyNanos), MAX_IDLE_TIME.toNanos());
      taskEnded.signal();
    } finally {
      stateLock.unlock();
    }
  }

  private @Nullable String findDelay() {
    if (controls.paused()) {
      return "the operator to resume the change";
    }
    Optional<String> delay = replicationDelay;
    if (delay.isPresent()) {
      return delay.get();
    }
    return controller.isMeasuringBaseline() || System.nanoTime() - idleUntilNanos < 0
        ? "client write latency to decrease"
        : null;
  }

  private void sampleLoad() throws SQLException, InterruptedException {
    long previousNanos = lastSampleNanos.get();
    Duration elapsed = Duration.ofNanos(System.nanoTime() - previousNanos);
    if (elapsed.compareTo(LatencyController.SAMPLE_INTERVAL) < 0
        || !lastSampleNanos.compareAndSet(previousNanos, previousNanos + elapsed.toNanos())) {
      return;
    }
    replicationDelay = connections.callWithConnection(environment::findReplicationDelay);
    stateLock.lock();
    try {
      controller.recordSample(elapsed, environment.pollHostWrites(), controls, busyWorkerCount > 0);
    } finally {
      stateLock.unlock();
    }
  }
}
