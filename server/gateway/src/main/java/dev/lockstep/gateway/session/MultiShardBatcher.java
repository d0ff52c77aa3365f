package dev.lockstep.gateway.session;

import dev.lockstep.gateway.routing.ShardDirectory;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.InsertMergerCache;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.LoadShedder;
import dev.lockstep.wire.link.Versions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;

/**
 * Groups a gateway's concurrent autocommit inserts on several shards, so that they share a
 * two-phase commit. On an idle gateway an insert starts at once. Thread-safe.
 */
public final class MultiShardBatcher {
  /**
   * Per shard. Below the socket buffer size, because a batch is sent before its results are read.
   */
  public static final int MAX_BATCH_BYTES = 96 << 10;

  private static final int BASE_CONCURRENCY = 2;

  /** Applies while the queued inserts fill a batch. */
  private static final int MAX_CONCURRENCY = 8;

  /**
   * What the inserts of one batch have in common. With equal {@code lowerBounds}, an insert waits
   * only for the shards of its own ranges.
   */
  public record QueueKey(Versions versions, Set<Long> lowerBounds, Map<String, String> settings) {}

  /** Guarded by the batcher. */
  private static final class InsertQueue {
    final Deque<PendingInsert> inserts = new ArrayDeque<>();
    final LoadShedder shedder = new LoadShedder("the gateway's queue of multi-shard inserts");
    long byteCount;
    int runningBatchCount;

    List<PendingInsert> removeInserts(long maxByteCount) {
      List<PendingInsert> removed = new ArrayList<>();
      long minRemainingBytes = byteCount - maxByteCount;
      while (!inserts.isEmpty() && byteCount - inserts.element().byteCount() >= minRemainingBytes) {
        removed.add(inserts.remove());
        byteCount -= removed.getLast().byteCount();
      }
      return removed;
    }
  }

  private final ShardDirectory shards;
  private final InsertMergerCache mergers = new InsertMergerCache();
  private final Map<QueueKey, InsertQueue> queues = new HashMap<>();

  public MultiShardBatcher(ShardDirectory shards) {
    this.shards = shards;
  }

  /**
   * Commits {@code insert}. Returns false, without an effect, if it needs a transaction of its own.
   *
   * @throws LinkException if it did not commit
   * @throws PostgresException 40003 if its outcome is unknown
   */
  public boolean tryCommitInsert(QueueKey key, PendingInsert insert) {
    enqueueInsert(key, insert);
    try {
      return insert.committed().join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
    }
  }

  private synchronized void enqueueInsert(QueueKey key, PendingInsert insert) {
    InsertQueue queue = queues.computeIfAbsent(key, _ -> new InsertQueue());
    if (!queue.shedder.tryAcceptRequest(System.nanoTime())) {
      throw queue.shedder.createRefusal();
    }
    queue.inserts.add(insert);
    queue.byteCount += insert.byteCount();
    startBatches(key, queue);
  }

  private void startBatches(QueueKey key, InsertQueue queue) {
    while (!queue.inserts.isEmpty()
        && queue.runningBatchCount
            < (queue.byteCount >= MAX_BATCH_BYTES ? MAX_CONCURRENCY : BASE_CONCURRENCY)) {
      List<PendingInsert> inserts = queue.removeInserts(MAX_BATCH_BYTES);
      queue.runningBatchCount++;
      Thread.startVirtualThread(() -> runBatch(key, queue, inserts));
    }
  }

  private void runBatch(QueueKey key, InsertQueue queue, List<PendingInsert> inserts) {
    try {
      new MultiShardBatch(shards, mergers, key.settings()).commitInserts(inserts);
    } catch (RuntimeException failure) {
      if (failure instanceof LinkException) {
        // Each further batch could wait as long for the same failure, beyond the retry timeout.
        synchronized (this) {
          inserts.addAll(queue.removeInserts(queue.byteCount));
        }
      }
      inserts.forEach(insert -> insert.committed().completeExceptionally(failure));
    } finally {
      endBatch(key, queue, inserts.size());
    }
  }

  private synchronized void endBatch(QueueKey key, InsertQueue queue, int insertCount) {
    queue.shedder.recordDepartures(insertCount, System.nanoTime());
    queue.runningBatchCount--;
    startBatches(key, queue);
    if (queue.runningBatchCount == 0) {
      queues.remove(key);
    }
  }
}
