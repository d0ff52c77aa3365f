package dev.lockstep.shard.batch;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A bounded queue that decides when a batch starts and which requests it contains. No two running
 * batches contain writes with the same row hash. A commit and its replication cost as much CPU as
 * 40 writes, so batches are spaced as far apart as their clients allow: see
 * journal/write-path-saturation.md. Thread-safe.
 */
final class BatchQueue {
  static final int MAX_QUEUED_BYTES = 32 << 20;
  static final int MAX_CONCURRENCY = 8;

  /** The result of {@link #getStartDelayNanos} while only an offer or an end can start a batch. */
  static final long NO_START = Long.MAX_VALUE;

  /** The time between batches while the queue {@link #isUrgent} and a batch is running. */
  static final long URGENT_INTERVAL_NANOS = 1_000_000;

  /** The time between batches otherwise. */
  static final long DEFERRED_INTERVAL_NANOS = 3_000_000;

  /** Covers a commit that takes this many intervals. */
  private static final int BASE_CONCURRENCY = 5;

  /** The highest rate is MAX_CONCURRENCY such batches in the duration of one. */
  static final int MAX_BATCH_REQUESTS = 512;

  private static final int MAX_BATCH_BYTES = 256 << 10;

  /** A backlog of this count or size amortizes an additional batch of an urgent queue. */
  private static final int BACKLOG_REQUESTS = 64;

  private static final int BACKLOG_BYTES = 32 << 10;

  private final Deque<BatchRequest> readyRequests = new ArrayDeque<>();

  /** Maps the row hash of each write in a running batch to the writes that wait for that batch. */
  private final Map<Integer, List<BatchRequest>> blockedWrites = new HashMap<>();

  private int queuedBytes;
  private int readyBytes;
  private int readyUrgentCount;
  private int runningRequestCount;
  private int runningBatchCount;
  private long lastStartNanos;

  /** The ready requests that the last batch left behind, which wait for no further interval. */
  private int overdueCount;

  synchronized boolean isIdle() {
    return runningBatchCount == 0 && readyRequests.isEmpty();
  }

  /** Returns false if the queue is full. */
  synchronized boolean offerRequest(BatchRequest request) {
    if (queuedBytes >= MAX_QUEUED_BYTES) {
      return false;
    }
    queuedBytes += request.getByteCount();
    if (!blockOnRunningBatch(request)) {
      countReady(request, 1);
      readyRequests.add(request);
    }
    return true;
  }

  /** Returns the time after which {@link #beginBatch} returns requests, or {@link #NO_START}. */
  synchronized long getStartDelayNanos(long nowNanos) {
    boolean urgent = isUrgent();
    boolean hasBacklog =
        readyBytes >= (urgent ? BACKLOG_BYTES : MAX_BATCH_BYTES)
            || readyRequests.size() >= getBacklogCount();
    if (readyRequests.isEmpty()
        || runningBatchCount >= (hasBacklog ? MAX_CONCURRENCY : BASE_CONCURRENCY)) {
      return NO_START;
    } else if (hasBacklog || overdueCount > 0 || (urgent && runningBatchCount == 0)) {
      return 0;
    }
    long intervalNanos = urgent ? URGENT_INTERVAL_NANOS : DEFERRED_INTERVAL_NANOS;
    return Math.max(0, lastStartNanos + intervalNanos - nowNanos);
  }

  /**
   * Returns whether the ready requests that are not deferrable amount to a connection's share of
   * all ready and running ones. A delay would then reduce the throughput.
   */
  private boolean isUrgent() {
    return readyUrgentCount * MAX_CONCURRENCY >= readyRequests.size() + runningRequestCount;
  }

  private int getBacklogCount() {
    return isUrgent() ? BACKLOG_REQUESTS : MAX_BATCH_REQUESTS;
  }

  /** {@code sign} is 1 if {@code request} becomes ready, and -1 if it ceases to be. */
  private void countReady(BatchRequest request, int sign) {
    readyBytes += sign * request.getByteCount();
    readyUrgentCount += request.deferrable() ? 0 : sign;
  }

  /**
   * Removes the oldest ready request and later ones that have the same settings. Returns none if no
   * batch may start; otherwise the caller must call {@link #endBatch}.
   */
  synchronized List<BatchRequest> beginBatch(long nowNanos) {
    if (getStartDelayNanos(nowNanos) > 0) {
      return List.of();
    }
    if (overdueCount == 0) {
      lastStartNanos = nowNanos;
      overdueCount = readyRequests.size();
    }
    List<BatchRequest> batch = removeRequests(readyRequests.element());
    for (BatchRequest request : batch) {
      if (request.locksExistingRows()) {
        blockedWrites.computeIfAbsent(request.getRowHash(), _ -> new ArrayList<>());
      }
    }
    blockLeadingWrites();
    overdueCount = Math.clamp(overdueCount - batch.size(), 0, readyRequests.size());
    runningBatchCount++;
    runningRequestCount += batch.size();
    return batch;
  }

  private List<BatchRequest> removeRequests(BatchRequest first) {
    List<BatchRequest> batch = new ArrayList<>();
    List<BatchRequest> skipped = new ArrayList<>();
    // After a pause, several backends execute the backlog in parallel.
    int requestLimit =
        Math.clamp(
            Math.ceilDiv(readyRequests.size(), MAX_CONCURRENCY - runningBatchCount),
            getBacklogCount(),
            MAX_BATCH_REQUESTS);
    int byteCount = 0;
    TimedRows timedRows = new TimedRows();
    while (!readyRequests.isEmpty() && batch.size() < requestLimit && byteCount < MAX_BATCH_BYTES) {
      BatchRequest request = readyRequests.remove();
      if (blockOnRunningBatch(request)) {
        countReady(request, -1);
      } else if (request.settings().equals(first.settings()) && timedRows.tryAddRow(request)) {
        batch.add(request);
        countReady(request, -1);
        byteCount += request.getByteCount();
      } else {
        skipped.add(request);
      }
    }
    skipped.reversed().forEach(readyRequests::addFirst);
    queuedBytes -= byteCount;
    return batch;
  }

  /**
   * Ensures that the first ready request can run. Later ones are checked when a batch reaches them,
   * so that the cost of a batch does not grow with the backlog.
   */
  private void blockLeadingWrites() {
    while (!readyRequests.isEmpty() && blockOnRunningBatch(readyRequests.element())) {
      countReady(readyRequests.remove(), -1);
    }
  }

  /** Returns false if no running batch has the row of {@code request}. */
  private boolean blockOnRunningBatch(BatchRequest request) {
    List<BatchRequest> blocked =
        request.locksExistingRows() ? blockedWrites.get(request.getRowHash()) : null;
    return blocked != null && blocked.add(request);
  }

  /** Makes the writes that waited for {@code batch} the first ready ones. */
  synchronized void endBatch(List<BatchRequest> batch) {
    runningBatchCount--;
    runningRequestCount -= batch.size();
    for (BatchRequest ended : batch) {
      List<BatchRequest> blocked =
          ended.locksExistingRows() ? blockedWrites.remove(ended.getRowHash()) : null;
      if (blocked != null) {
        for (BatchRequest request : blocked.reversed()) {
          countReady(request, 1);
          readyRequests.addFirst(request);
        }
      }
    }
  }
}
