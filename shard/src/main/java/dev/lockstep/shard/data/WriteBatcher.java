package dev.lockstep.shard.data;

import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.SharedWriter;
import dev.lockstep.wire.link.StatementTemplate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Groups concurrent autocommit writes into transactions. A write never waits for a batch to fill:
 * batches form only while the connections of its queue are busy.
 *
 * <p>Inserts share one queue with concurrent batches. A write that locks an existing row goes to
 * the queue that its row hash selects, and each such queue runs one batch at a time. Batches
 * therefore do not wait for each other's row locks, however busy a key is. Thread-safe.
 */
final class WriteBatcher {
  private static final int MAX_MERGER_COUNT = 64;
  private static final int ROW_QUEUE_COUNT = 3;
  private static final int BASE_APPEND_CONCURRENCY = 2;
  private static final int MAX_APPEND_CONCURRENCY = 8;
  static final int MAX_CONCURRENT_BATCHES = ROW_QUEUE_COUNT + MAX_APPEND_CONCURRENCY;

  private final DataService service;
  private final ConnectionPool pool;
  private final Map<StatementTemplate, InsertMerger> mergers = new ConcurrentHashMap<>();

  /** The row queues, then the append queue. */
  private final List<WriteQueue> queues = new ArrayList<>();

  WriteBatcher(DataService service, ConnectionPool pool) {
    this.service = service;
    this.pool = pool;
    for (int index = 0; index < ROW_QUEUE_COUNT; index++) {
      queues.add(new WriteQueue(1, 1));
    }
    queues.add(new WriteQueue(BASE_APPEND_CONCURRENCY, MAX_APPEND_CONCURRENCY));
  }

  /** Returns the same instance for equal templates, so that different gateways' writes merge. */
  @Nullable InsertMerger findMerger(StatementTemplate template) {
    if (template.access() != Access.APPEND || !template.reusable()) {
      return null;
    }
    if (mergers.size() >= MAX_MERGER_COUNT) {
      mergers.clear();
    }
    return mergers.computeIfAbsent(template, InsertMerger::analyzeTemplate);
  }

  /** Queues a write; it runs after the next call of {@link #startBatches}. */
  void enqueueWrite(WriteRequest request) {
    int queueIndex =
        request.locksExistingRows()
            ? Math.floorMod(request.rowHash(), ROW_QUEUE_COUNT)
            : ROW_QUEUE_COUNT;
    if (!queues.get(queueIndex).offerWrite(request)) {
      rejectWrite(
          request,
          new LinkException(
              LinkException.Kind.OVERLOADED,
              "the queued writes of shard %d exceed %d MiB"
                  .formatted(service.getShardId(), WriteQueue.MAX_QUEUED_BYTES >> 20)));
    }
  }

  void startBatches() {
    queues.forEach(this::startBatches);
  }

  private void startBatches(WriteQueue queue) {
    while (true) {
      List<WriteRequest> requests = queue.beginBatch();
      if (requests.isEmpty()) {
        return;
      }
      Thread.startVirtualThread(() -> runBatch(queue, requests));
    }
  }

  private void runBatch(WriteQueue queue, List<WriteRequest> requests) {
    try {
      new WriteBatch(service, pool, requests, this::deferWrite).commitWrites();
    } finally {
      queue.endBatch();
      startBatches(queue);
    }
    // Each flush has its own thread, so a gateway that does not read delays no other.
    List<SharedWriter> writers =
        requests.stream().map(WriteRequest::replyWriter).distinct().toList();
    writers.stream().skip(1).forEach(writer -> Thread.startVirtualThread(writer::flush));
    writers.getFirst().flush();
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
