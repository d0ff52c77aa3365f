package dev.lockstep.shard.batch;

import dev.lockstep.postgres.change.throttle.WriteLatencyMonitor;
import dev.lockstep.shard.backend.ConnectionPool;
import dev.lockstep.shard.resources.ShardResources;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.link.InsertMerger;
import dev.lockstep.wire.link.InsertMergerCache;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.LoadShedder;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Groups concurrent autocommit writes into transactions, which run concurrently as the {@link
 * BatchQueue} allows. On an idle shard a write starts at once. Inserts share the batches of other
 * writes, which halves the commits, unless those have recently waited for the row locks of client
 * transactions. Point reads have batches of their own, which wait for no commit. Thread-safe.
 */
public final class RequestBatcher {
  /** One queue cannot occupy all connections. */
  public static final int MAX_CONCURRENT_BATCHES = BatchQueue.MAX_CONCURRENCY + 3;

  /** How long after a row lock timeout inserts have a queue of their own. */
  private static final Duration SEPARATION_PERIOD = Duration.ofMinutes(1);

  private static final long NO_TIMER = Long.MAX_VALUE;

  private final ShardResources resources;
  private final ConnectionPool pool;
  private final WriteLatencyMonitor latencyMonitor;
  private final InsertMergerCache mergers = new InsertMergerCache();
  private final LoadShedder writeShedder;
  private final LoadShedder readShedder;

  private final BatchQueue sharedQueue = new BatchQueue();
  private final BatchQueue insertQueue = new BatchQueue();
  private final BatchQueue readQueue = new BatchQueue();
  private final List<BatchQueue> queues = List.of(sharedQueue, insertQueue, readQueue);
  private final Map<Versions, List<BatchRequest>> deferredRequests = new HashMap<>();
  private final AtomicLong timerDeadlineNanos = new AtomicLong(NO_TIMER);
  private final LongAdder acceptedCount = new LongAdder();
  private final LongAdder endedCount = new LongAdder();
  private volatile long separationEndNanos = System.nanoTime();

  public RequestBatcher(
      ShardResources resources, ConnectionPool pool, WriteLatencyMonitor latencyMonitor) {
    this.resources = resources;
    this.pool = pool;
    this.readShedder = new LoadShedder("the read queue of shard " + resources.getShardId());
    this.writeShedder = new LoadShedder("the write queue of shard " + resources.getShardId());
    this.latencyMonitor = latencyMonitor;
  }

  /** Returns the number of writes that have entered a queue. Does not block. */
  public long getAcceptedCount() {
    return acceptedCount.sum();
  }

  /** Returns the number of writes whose batch has ended. Does not block. */
  public long getEndedCount() {
    return endedCount.sum();
  }

  boolean isIdle() {
    return queues.stream().allMatch(BatchQueue::isIdle);
  }

  @Nullable InsertMerger findMerger(StatementTemplate template) {
    return mergers.findMerger(template);
  }

  /** Refuses a request, or queues it for the next call of {@link #startBatches}. */
  void enqueueRequest(BatchRequest request) {
    LoadShedder shedder = getShedder(request);
    if (shedder.tryAcceptRequest(request.arrivalNanos())) {
      offerRequest(request);
    } else {
      rejectRequests(List.of(request), shedder.createRefusal());
    }
  }

  private LoadShedder getShedder(BatchRequest request) {
    return request.isRead() ? readShedder : writeShedder;
  }

  private BatchQueue selectQueue(BatchRequest request) {
    if (request.isRead()) {
      return readQueue;
    }
    return !request.locksExistingRows() && request.arrivalNanos() - separationEndNanos < 0
        ? insertQueue
        : sharedQueue;
  }

  private void offerRequest(BatchRequest request) {
    int writeCount = request.isRead() ? 0 : 1;
    acceptedCount.add(writeCount);
    if (!selectQueue(request).offerRequest(request)) {
      acceptedCount.add(-writeCount);
      getShedder(request).recordDepartures(1, System.nanoTime());
      rejectRequests(
          List.of(request),
          new LinkException(
              LinkException.Kind.OVERLOADED,
              "the queued %s of shard %d exceed %d MiB"
                  .formatted(
                      request.isRead() ? "reads" : "writes",
                      resources.getShardId(),
                      BatchQueue.MAX_QUEUED_BYTES >> 20)));
    }
  }

  void startBatches() {
    long nowNanos = System.nanoTime();
    long delayNanos = BatchQueue.NO_START;
    for (BatchQueue queue : queues) {
      startDueBatches(queue, nowNanos);
      delayNanos = Math.min(delayNanos, queue.getStartDelayNanos(nowNanos));
    }
    if (delayNanos != BatchQueue.NO_START) {
      scheduleStart(nowNanos + delayNanos);
    }
  }

  private void startDueBatches(BatchQueue queue, long nowNanos) {
    while (true) {
      List<BatchRequest> requests = queue.beginBatch(nowNanos);
      if (requests.isEmpty()) {
        return;
      }
      Thread.startVirtualThread(() -> runBatch(queue, requests));
    }
  }

  /** Starts a timer unless one expires by {@code deadlineNanos}. */
  private void scheduleStart(long deadlineNanos) {
    if (deadlineNanos < timerDeadlineNanos.getAndAccumulate(deadlineNanos, Math::min)) {
      Thread.startVirtualThread(
          () -> {
            LockSupport.parkNanos(deadlineNanos - System.nanoTime());
            timerDeadlineNanos.compareAndSet(deadlineNanos, NO_TIMER);
            startBatches();
          });
    }
  }

  private void runBatch(BatchQueue queue, List<BatchRequest> requests) {
    try {
      if (queue == readQueue) {
        new ReadBatch(resources, requests, this::deferRequest).run();
      } else {
        commitWrites(requests);
      }
    } finally {
      queue.endBatch(requests);
      getShedder(requests.getFirst()).recordDepartures(requests.size(), System.nanoTime());
      BatchRequest.flushReplies(requests);
      startBatches();
    }
  }

  private void commitWrites(List<BatchRequest> writes) {
    try {
      WriteBatch batch =
          new WriteBatch(resources, pool, latencyMonitor, writes, this::deferRequest);
      batch.run();
      if (batch.hasRowLockTimedOut()) {
        separationEndNanos = System.nanoTime() + SEPARATION_PERIOD.toNanos();
      }
    } finally {
      endedCount.add(writes.size());
    }
  }

  /**
   * Queues a request again once the shard has caught up with its versions, or rejects it. One
   * thread waits for all requests with equal versions, because thousands would wake one after
   * another.
   */
  private void deferRequest(BatchRequest request) {
    Versions versions = request.getVersions();
    synchronized (deferredRequests) {
      List<BatchRequest> waiting =
          deferredRequests.computeIfAbsent(versions, _ -> new ArrayList<>());
      waiting.add(request);
      if (waiting.size() == 1) {
        Thread.startVirtualThread(() -> resumeRequests(versions));
      }
    }
  }

  private void resumeRequests(Versions versions) {
    LinkException failure;
    try {
      resources.getAdmission().awaitVersions(versions);
      for (BatchRequest request : removeDeferredRequests(versions)) {
        getShedder(request).acceptRequest();
        offerRequest(request);
      }
      startBatches();
      return;
    } catch (LinkException refusal) {
      failure = refusal;
    } catch (InterruptedException interruption) {
      failure = new LinkException(LinkException.Kind.ABORTED, "the agent is stopping");
    }
    rejectRequests(removeDeferredRequests(versions), failure);
  }

  private List<BatchRequest> removeDeferredRequests(Versions versions) {
    synchronized (deferredRequests) {
      return Objects.requireNonNull(deferredRequests.remove(versions));
    }
  }

  private static void rejectRequests(List<BatchRequest> requests, LinkException failure) {
    List<Message> reply = List.of(failure.toMessage());
    requests.forEach(request -> request.appendReply(reply));
    BatchRequest.flushReplies(requests);
  }
}
