package dev.lockstep.shard.batch;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A bounded queue of writes that decides when a batch starts and which writes it contains. No two
 * running batches contain writes with the same row hash. Thread-safe.
 */
final class WriteQueue {
  static final int MAX_QUEUED_BYTES = 32 << 20;
  static final int MAX_CONCURRENCY = 8;

  /** The result of {@link #getStartDelayNanos} while only an offer or an end can start a batch. */
  static final long NO_START = Long.MAX_VALUE;

  /** Bounds the commit rate: a commit and its replication cost as much CPU as 40 writes. */
  static final long BATCH_INTERVAL_NANOS = 1_000_000;

  /** Covers a commit that takes this many intervals. */
  private static final int BASE_CONCURRENCY = 5;

  private static final int MAX_BATCH_WRITES = 256;

  /** Below the socket buffer size, because a batch is sent before its results are read. */
  private static final int MAX_BATCH_BYTES = 96 << 10;

  /** A backlog of this count or size amortizes the commit of an additional batch. */
  private static final int BACKLOG_WRITES = 64;

  private static final int BACKLOG_BYTES = 32 << 10;

  private final Deque<WriteRequest> readyWrites = new ArrayDeque<>();

  /** Maps the row hash of each write in a running batch to the writes that wait for that batch. */
  private final Map<Integer, List<WriteRequest>> blockedWrites = new HashMap<>();

  private int queuedBytes;
  private int readyBytes;
  private int runningBatchCount;
  private long lastStartNanos;

  /** The ready writes that the last batch left behind, which wait for no further interval. */
  private int overdueWriteCount;

  synchronized boolean isIdle() {
    return runningBatchCount == 0 && readyWrites.isEmpty();
  }

  /** Returns false if the queue is full. */
  synchronized boolean offerWrite(WriteRequest request) {
    if (queuedBytes >= MAX_QUEUED_BYTES) {
      return false;
    }
    queuedBytes += request.getByteCount();
    if (!blockOnRunningBatch(request)) {
      readyBytes += request.getByteCount();
      readyWrites.add(request);
    }
    return true;
  }

  /** Returns the time after which {@link #beginBatch} returns writes, or {@link #NO_START}. */
  synchronized long getStartDelayNanos(long nowNanos) {
    boolean hasBacklog = readyBytes >= BACKLOG_BYTES || readyWrites.size() >= BACKLOG_WRITES;
    if (readyWrites.isEmpty()
        || runningBatchCount >= (hasBacklog ? MAX_CONCURRENCY : BASE_CONCURRENCY)) {
      return NO_START;
    }
    return hasBacklog || runningBatchCount == 0 || overdueWriteCount > 0
        ? 0
        : Math.max(0, lastStartNanos + BATCH_INTERVAL_NANOS - nowNanos);
  }

  /**
   * Removes the oldest ready write and later ones that have the same settings. Returns no writes if
   * no batch may start; otherwise the caller must call {@link #endBatch}.
   */
  synchronized List<WriteRequest> beginBatch(long nowNanos) {
    if (getStartDelayNanos(nowNanos) > 0) {
      return List.of();
    }
    if (overdueWriteCount == 0) {
      lastStartNanos = nowNanos;
      overdueWriteCount = readyWrites.size();
    }
    List<WriteRequest> batch = removeWrites(readyWrites.element());
    for (WriteRequest request : batch) {
      if (request.locksExistingRows()) {
        blockedWrites.computeIfAbsent(request.rowHash(), _ -> new ArrayList<>());
      }
    }
    blockLeadingWrites();
    overdueWriteCount = Math.clamp(overdueWriteCount - batch.size(), 0, readyWrites.size());
    runningBatchCount++;
    return batch;
  }

  private List<WriteRequest> removeWrites(WriteRequest first) {
    List<WriteRequest> batch = new ArrayList<>();
    List<WriteRequest> skipped = new ArrayList<>();
    // After a pause, several backends execute the backlog in parallel.
    int writeLimit =
        Math.clamp(
            Math.ceilDiv(readyWrites.size(), MAX_CONCURRENCY - runningBatchCount),
            BACKLOG_WRITES,
            MAX_BATCH_WRITES);
    int byteCount = 0;
    while (!readyWrites.isEmpty() && batch.size() < writeLimit && byteCount < MAX_BATCH_BYTES) {
      WriteRequest request = readyWrites.remove();
      if (blockOnRunningBatch(request)) {
        readyBytes -= request.getByteCount();
      } else if (request.settings().equals(first.settings())) {
        batch.add(request);
        byteCount += request.getByteCount();
      } else {
        skipped.add(request);
      }
    }
    skipped.reversed().forEach(readyWrites::addFirst);
    queuedBytes -= byteCount;
    readyBytes -= byteCount;
    return batch;
  }

  /**
   * Ensures that the first ready write can run. Later ones are checked when a batch reaches them,
   * so that the cost of a batch does not grow with the backlog.
   */
  private void blockLeadingWrites() {
    while (!readyWrites.isEmpty() && blockOnRunningBatch(readyWrites.element())) {
      readyBytes -= readyWrites.remove().getByteCount();
    }
  }

  /** Returns false if no running batch has the row of {@code request}. */
  private boolean blockOnRunningBatch(WriteRequest request) {
    List<WriteRequest> blocked =
        request.locksExistingRows() ? blockedWrites.get(request.rowHash()) : null;
    return blocked != null && blocked.add(request);
  }

  /** Makes the writes that waited for {@code batch} the first ready ones. */
  synchronized void endBatch(List<WriteRequest> batch) {
    runningBatchCount--;
    for (WriteRequest ended : batch) {
      List<WriteRequest> blocked =
          ended.locksExistingRows() ? blockedWrites.remove(ended.rowHash()) : null;
      if (blocked != null) {
        for (WriteRequest request : blocked.reversed()) {
          readyBytes += request.getByteCount();
          readyWrites.addFirst(request);
        }
      }
    }
  }
}
