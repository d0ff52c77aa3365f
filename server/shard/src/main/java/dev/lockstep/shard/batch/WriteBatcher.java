package dev.lockstep.shard.batch;

import dev.lockstep.postgres.change.throttle.WriteLatencyMonitor;
import dev.lockstep.shard.backend.ConnectionPool;
import dev.lockstep.shard.resources.ShardResources;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.link.InsertMerger;
import dev.lockstep.wire.link.InsertMergerCache;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.LoadShedder;
import dev.lockstep.wire.link.SharedWriter;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Groups concurrent autocommit writes into transactions, which run concurrently as the {@link
 * WriteQueue} allows. On an idle shard a write starts at once. Inserts share the batches of other
 * writes, which halves the commits, unless those have recently waited for the row locks of client
 * transactions. Thread-safe.
 */
public final class WriteBatcher {
  /** One queue cannot occupy all connections. */
  public static final int MAX_CONCURRENT_BATCHES = WriteQueue.MAX_CONCURRENCY + 3;

  /** How long after a row lock timeout inserts have a queue of their own. */
  private static final Duration SEPARATION_PERIOD = Duration.ofMinutes(1);

  private final ShardResources resources;
  private final ConnectionPool pool;
  private final WriteLatencyMonitor latencyMonitor;
  private final InsertMergerCache mergers = new InsertMergerCache();
  private final LoadShedder shedder;

  private final WriteQueue sharedQueue = new WriteQueue();
  private final WriteQueue insertQueue = new WriteQueue();
  private final Map<Versions, List<WriteRequest>> deferredWrites = new HashMap<>();
  private final AtomicBoolean startScheduled = new AtomicBoolean();
  private final LongAdder acceptedCount = new LongAdder();
  private final LongAdder endedCount = new LongAdder();
  private volatile long separationEndNanos = System.nanoTime();

  public WriteBatcher(
      ShardResources resources, ConnectionPool pool, WriteLatencyMonitor latencyMonitor) {
    this.resources = resources;
    this.pool = pool;
    this.shedder = new LoadShedder("the write queue of shard " + resources.getShardId());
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
    return sharedQueue.isIdle() && insertQueue.isIdle();
  }

  @Nullable InsertMerger findMerger(StatementTemplate template) {
    return mergers.findMerger(template);
  }

  /** Refuses a write, or queues it for the next call of {@link #startBatches}. */
  void enqueueWrite(WriteRequest request) {
    if (shedder.tryAcceptRequest(request.arrivalNanos())) {
      offerWrite(request);
    } else {
      rejectWrites(List.of(request), shedder.createRefusal());
    }
  }

  private void offerWrite(WriteRequest request) {
    boolean separated =
        !request.locksExistingRows() && request.arrivalNanos() - separationEndNanos < 0;
    acceptedCount.increment();
    if (!(separated ? insertQueue : sharedQueue).offerWrite(request)) {
      acceptedCount.decrement();
      shedder.recordDepartures(1, System.nanoTime());
      rejectWrites(
          List.of(request),
          new LinkException(
              LinkException.Kind.OVERLOADED,
              "the queued writes of shard %d exceed %d MiB"
                  .formatted(resources.getShardId(), WriteQueue.MAX_QUEUED_BYTES >> 20)));
    }
  }

  void startBatches() {
    startDueBatches(sharedQueue);
    startDueBatches(insertQueue);
    scheduleStart();
  }

  private void startDueBatches(WriteQueue queue) {
    while (true) {
      List<WriteRequest> requests = queue.beginBatch(System.nanoTime());
      if (requests.isEmpty()) {
        return;
      }
      Thread.startVirtualThread(() -> runBatch(queue, requests));
    }
  }

  private void scheduleStart() {
    long nowNanos = System.nanoTime();
    long delayNanos =
        Math.min(
            sharedQueue.getStartDelayNanos(nowNanos), insertQueue.getStartDelayNanos(nowNanos));
    if (delayNanos != WriteQueue.NO_START && startScheduled.compareAndSet(false, true)) {
      Thread.startVirtualThread(
          () -> {
            LockSupport.parkNanos(delayNanos);
            startScheduled.set(false);
            startBatches();
          });
    }
  }

  private void runBatch(WriteQueue queue, List<WriteRequest> requests) {
    try {
      WriteBatch batch =
          new WriteBatch(resources, pool, latencyMonitor, requests, this::deferWrite);
      batch.commitWrites();
      if (batch.hasRowLockTimedOut()) {
        separationEndNanos = System.nanoTime() + SEPARATION_PERIOD.toNanos();
      }
    } finally {
      queue.endBatch(requests);
      endedCount.add(requests.size());
      shedder.recordDepartures(requests.size(), System.nanoTime());
      startBatches();
    }
    flushReplies(requests);
  }

  /**
   * Queues a write again once the shard has caught up with its versions, or rejects it. One thread
   * waits for all writes with equal versions, because thousands would wake one after another.
   */
  private void deferWrite(WriteRequest request) {
    Versions versions = request.getVersions();
    synchronized (deferredWrites) {
      List<WriteRequest> waiting = deferredWrites.computeIfAbsent(versions, _ -> new ArrayList<>());
      waiting.add(request);
      if (waiting.size() == 1) {
        Thread.startVirtualThread(() -> resumeWrites(versions));
      }
    }
  }

  private void resumeWrites(Versions versions) {
    LinkException failure;
    try {
      resources.getAdmission().awaitVersions(versions);
      for (WriteRequest request : removeDeferredWrites(versions)) {
        shedder.acceptRequest();
        offerWrite(request);
      }
      startBatches();
      return;
    } catch (LinkException refusal) {
      failure = refusal;
    } catch (InterruptedException interruption) {
      failure = new LinkException(LinkException.Kind.ABORTED, "the agent is stopping");
    }
    rejectWrites(removeDeferredWrites(versions), failure);
  }

  private List<WriteRequest> removeDeferredWrites(Versions versions) {
    synchronized (deferredWrites) {
      return Objects.requireNonNull(deferredWrites.remove(versions));
    }
  }

  private static void rejectWrites(List<WriteRequest> requests, LinkException failure) {
    List<Message> reply = List.of(failure.toMessage());
    requests.forEach(request -> request.appendReply(reply));
    Thread.startVirtualThread(() -> flushReplies(requests));
  }

  /** Each flush has its own thread, so a gateway that does not read delays no other. */
  private static void flushReplies(List<WriteRequest> requests) {
    List<SharedWriter> writers =
        requests.stream().map(WriteRequest::replyWriter).distinct().toList();
    writers.stream().skip(1).forEach(writer -> Thread.startVirtualThread(writer::flush));
    writers.getFirst().flush();
  }
}
