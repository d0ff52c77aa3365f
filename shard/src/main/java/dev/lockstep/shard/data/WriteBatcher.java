package dev.lockstep.shard.data;

import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.SharedWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Groups concurrent autocommit writes into transactions. A write never waits for a batch to fill:
 * batches form only while all connections are busy.
 *
 * <p>At most one batch at a time executes statements that lock existing rows. It can then wait only
 * for batches that are committing, so batches do not deadlock each other. Thread-safe.
 */
final class WriteBatcher {
  static final int MAX_CONCURRENT_BATCHES = 4;
  private static final int MAX_QUEUED_WRITES = 32_768;
  private static final int MAX_BATCH_WRITES = 256;

  /** Below the socket buffer size, because a batch is sent before its results are read. */
  private static final int MAX_BATCH_BYTES = 96 << 10;

  private final DataService service;
  private final ConnectionPool pool;
  private final Deque<WriteRequest> queue = new ArrayDeque<>();
  private int runningBatchCount;
  private boolean rowLockingBatchExecuting;

  WriteBatcher(DataService service, ConnectionPool pool) {
    this.service = service;
    this.pool = pool;
  }

  /** Queues a write; it runs after the next call of {@link #startBatches}. */
  synchronized void enqueueWrite(WriteRequest request) {
    if (queue.size() < MAX_QUEUED_WRITES) {
      queue.add(request);
    } else {
      rejectWrite(
          request,
          new LinkException(
              LinkException.Kind.OVERLOADED,
              "shard %d has %d queued writes".formatted(service.getShardId(), MAX_QUEUED_WRITES)));
    }
  }

  synchronized void startBatches() {
    while (runningBatchCount < MAX_CONCURRENT_BATCHES) {
      List<WriteRequest> requests = removeCompatibleWrites();
      if (requests.isEmpty()) {
        return;
      }
      boolean locksRows = requests.stream().anyMatch(WriteRequest::locksExistingRows);
      rowLockingBatchExecuting |= locksRows;
      runningBatchCount++;
      Thread.startVirtualThread(() -> runBatch(requests, locksRows));
    }
  }

  private List<WriteRequest> removeCompatibleWrites() {
    List<WriteRequest> requests = new ArrayList<>();
    List<WriteRequest> skipped = new ArrayList<>();
    int byteCount = 0;
    while (!queue.isEmpty() && requests.size() < MAX_BATCH_WRITES && byteCount < MAX_BATCH_BYTES) {
      WriteRequest request = queue.remove();
      if ((rowLockingBatchExecuting && request.locksExistingRows())
          || (!requests.isEmpty() && !request.settings().equals(requests.getLast().settings()))) {
        skipped.add(request);
      } else {
        requests.add(request);
        byteCount +=
            request.statement().bindings().length + request.statement().template().sql().length();
      }
    }
    skipped.reversed().forEach(queue::addFirst);
    return requests;
  }

  private void runBatch(List<WriteRequest> requests, boolean locksRows) {
    AtomicBoolean executing = new AtomicBoolean(locksRows);
    Runnable executionListener =
        () -> {
          if (executing.getAndSet(false)) {
            endRowLockingExecution();
          }
        };
    try {
      new WriteBatch(service, pool, requests, executionListener, this::deferWrite).commitWrites();
    } finally {
      endBatch();
      executionListener.run();
    }
    // Each flush has its own thread, so a gateway that does not read delays no other.
    List<SharedWriter> writers =
        requests.stream().map(WriteRequest::replyWriter).distinct().toList();
    writers.stream().skip(1).forEach(writer -> Thread.startVirtualThread(writer::flush));
    writers.getFirst().flush();
  }

  private synchronized void endRowLockingExecution() {
    rowLockingBatchExecuting = false;
    startBatches();
  }

  private synchronized void endBatch() {
    runningBatchCount--;
    startBatches();
  }

  /** Queues a write again once the shard has caught up with its versions, or rejects it. */
  private void deferWrite(WriteRequest request) {
    Thread.startVirtualThread(
        () -> {
          try {
            service.getAdmission().awaitVersions(request.getVersions());
            enqueueWrite(request);
            startBatches();
          } catch (LinkException failure) {
            rejectWrite(request, failure);
          } catch (InterruptedException interruption) {
            rejectWrite(
                request, new LinkException(LinkException.Kind.ABORTED, "the agent is stopping"));
          }
        });
  }

  private static void rejectWrite(WriteRequest request, LinkException failure) {
    request.appendReply(List.of(failure.toMessage()));
    Thread.startVirtualThread(request.replyWriter()::flush);
  }
}
