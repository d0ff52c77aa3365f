package dev.lockstep.postgres.change.throttle;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Divides the processors of one machine among the bulk work of its nodes, in arrival order. Each
 * node writes only its own row of the shared counters, and every entry expires, so a node that is
 * killed or paused blocks no other. Simultaneous admissions can exceed the limit. Not thread-safe.
 */
public final class MachineQueue {
  private static final int MAX_NODE_COUNT = 1024;

  // The header.
  private static final int LAST_ADMISSION_NANOS = 0;
  private static final int ROW_COUNT = 1;
  private static final int HEADER_LENGTH = 2;

  // A row.
  private static final int WORKER_COUNT = 0;
  private static final int WORKERS_EXPIRY_NANOS = 1;
  private static final int STREAM_EXPIRY_NANOS = 2;
  private static final int ARRIVAL_NANOS = 3;
  private static final int WAIT_EXPIRY_NANOS = 4;
  private static final int ROW_LENGTH = 5;

  public static final int COUNTER_COUNT = HEADER_LENGTH + MAX_NODE_COUNT * ROW_LENGTH;

  /** The nodes that may always work, whatever the size of the machine. */
  private static final int MIN_NODE_COUNT = 4;

  /** The reader and the writer of a copy. */
  private static final int STREAM_WORKER_COUNT = 2;

  private static final Duration WORKERS_LIFETIME = Duration.ofSeconds(2);
  private static final Duration REQUEST_LIFETIME = Duration.ofMillis(300);

  /** Running tasks can be waiting for a lock, so one more is admitted after this time. */
  private static final Duration MAX_ADMISSION_INTERVAL = Duration.ofSeconds(5);

  private final SharedCounters counters;
  private final int ownRow;
  private final int processorCount;
  private final LongSupplier clock;

  /** Joins the queue; {@code nodeIndex} distinguishes the nodes that share {@code counters}. */
  public MachineQueue(
      SharedCounters counters, int nodeIndex, int processorCount, LongSupplier clock) {
    this.counters = counters;
    this.ownRow = getRowOffset(nodeIndex % MAX_NODE_COUNT);
    this.processorCount = processorCount;
    this.clock = clock;
    long rowCount;
    do {
      rowCount = counters.get(ROW_COUNT);
    } while (!counters.compareAndSet(
        ROW_COUNT, rowCount, Math.max(rowCount, nodeIndex % MAX_NODE_COUNT + 1)));
  }

  /** Returns the queue of a node that has a machine to itself, which admits everything. */
  public static MachineQueue createUnshared() {
    return new MachineQueue(
        SharedCounters.allocateCounters(HEADER_LENGTH + ROW_LENGTH), 0, 1, System::nanoTime);
  }

  /** Publishes the workers of this node's running tasks. The call must be repeated every second. */
  public void publishWorkers(int workerCount) {
    counters.set(ownRow + WORKER_COUNT, workerCount);
    counters.set(ownRow + WORKERS_EXPIRY_NANOS, clock.getAsLong() + WORKERS_LIFETIME.toNanos());
  }

  /** Records that this node is copying. */
  public void publishChunk() {
    counters.set(ownRow + STREAM_EXPIRY_NANOS, clock.getAsLong() + REQUEST_LIFETIME.toNanos());
  }

  /** Returns whether this node has a running task or copy. */
  boolean isWorking() {
    return countWorkers(ownRow, clock.getAsLong()) > 0;
  }

  /** Returns whether the last call of {@link #tryAdmit} was recent and failed. */
  boolean isWaiting() {
    return counters.get(ownRow + WAIT_EXPIRY_NANOS) > clock.getAsLong();
  }

  /** Returns whether this node may start more work. It keeps its position while it polls. */
  public boolean tryAdmit() {
    long nowNanos = clock.getAsLong();
    long arrivalNanos = isWaiting() ? counters.get(ownRow + ARRIVAL_NANOS) : nowNanos;
    long workerCount = countWorkers(ownRow, nowNanos);
    int workingNodeCount = 0;
    int earlierCount = 0;
    for (int index = 0; index < counters.get(ROW_COUNT); index++) {
      int row = getRowOffset(index);
      if (row != ownRow) {
        long rowWorkerCount = countWorkers(row, nowNanos);
        workerCount += rowWorkerCount;
        workingNodeCount += rowWorkerCount > 0 ? 1 : 0;
        if (counters.get(row + WAIT_EXPIRY_NANOS) > nowNanos
            && counters.get(row + ARRIVAL_NANOS) < arrivalNanos) {
          earlierCount++;
        }
      }
    }
    boolean admitted =
        workerCount + earlierCount < processorCount
            || workingNodeCount + earlierCount < MIN_NODE_COUNT
            || (earlierCount == 0
                && nowNanos - counters.get(LAST_ADMISSION_NANOS)
                    > MAX_ADMISSION_INTERVAL.toNanos());
    if (admitted) {
      counters.set(LAST_ADMISSION_NANOS, nowNanos);
    }
    counters.set(ownRow + ARRIVAL_NANOS, arrivalNanos);
    counters.set(ownRow + WAIT_EXPIRY_NANOS, admitted ? 0 : nowNanos + REQUEST_LIFETIME.toNanos());
    return admitted;
  }

  private long countWorkers(int row, long nowNanos) {
    return (counters.get(row + WORKERS_EXPIRY_NANOS) > nowNanos
            ? counters.get(row + WORKER_COUNT)
            : 0)
        + (counters.get(row + STREAM_EXPIRY_NANOS) > nowNanos ? STREAM_WORKER_COUNT : 0);
  }

  private static int getRowOffset(int nodeIndex) {
    return HEADER_LENGTH + nodeIndex * ROW_LENGTH;
  }
}
