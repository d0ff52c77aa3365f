package dev.lockstep.shard.data;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;

/** A bounded queue of writes that limits the size and the number of its batches. Thread-safe. */
final class WriteQueue {
  static final int MAX_QUEUED_BYTES = 32 << 20;
  private static final int MAX_BATCH_WRITES = 256;

  /** Below the socket buffer size, because a batch is sent before its results are read. */
  private static final int MAX_BATCH_BYTES = 96 << 10;

  /** A backlog that amortizes the commit of an additional concurrent batch. */
  private static final int BACKLOG_BYTES = 32 << 10;

  private final int baseConcurrency;
  private final int maxConcurrency;
  private final Deque<WriteRequest> writes = new ArrayDeque<>();
  private int queuedBytes;
  private int runningBatchCount;

  /** Batches beyond {@code baseConcurrency} start only for a backlog. */
  WriteQueue(int baseConcurrency, int maxConcurrency) {
    this.baseConcurrency = baseConcurrency;
    this.maxConcurrency = maxConcurrency;
  }

  /** Returns false if the queue is full. */
  synchronized boolean offerWrite(WriteRequest request) {
    if (queuedBytes >= MAX_QUEUED_BYTES) {
      return false;
    }
    queuedBytes += request.getByteCount();
    return writes.add(request);
  }

  /**
   * Removes the oldest write and later ones that have the same settings. Returns no writes if no
   * batch may start; otherwise the caller must call {@link #endBatch}.
   */
  synchronized List<WriteRequest> beginBatch() {
    int concurrency = queuedBytes < BACKLOG_BYTES ? baseConcurrency : maxConcurrency;
    if (writes.isEmpty() || runningBatchCount >= concurrency) {
      return List.of();
    }
    runningBatchCount++;
    return removeWrites(writes.element().settings());
  }

  private List<WriteRequest> removeWrites(Map<String, String> settings) {
    List<WriteRequest> batch = new ArrayList<>();
    List<WriteRequest> skipped = new ArrayList<>();
    int byteCount = 0;
    while (!writes.isEmpty() && batch.size() < MAX_BATCH_WRITES && byteCount < MAX_BATCH_BYTES) {
      WriteRequest request = writes.remove();
      if (request.settings().equals(settings)) {
        batch.add(request);
        byteCount += request.getByteCount();
      } else {
        skipped.add(request);
      }
    }
    skipped.reversed().forEach(writes::addFirst);
    queuedBytes -= byteCount;
    return batch;
  }

  synchronized void endBatch() {
    runningBatchCount--;
  }
}
