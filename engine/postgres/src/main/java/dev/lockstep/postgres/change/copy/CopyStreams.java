package dev.lockstep.postgres.change.copy;

import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.Throttle;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/**
 * Distributes the throttle's copy streams over the partitions that are being copied. Inserts into
 * one heap contend for its last page, so only the last partitions have more than two streams.
 * Thread-safe.
 */
final class CopyStreams {
  /** The copy of one partition. Its streams call it concurrently. */
  @FunctionalInterface
  interface ChunkTask {
    /** Copies the next chunk, or returns false if there is none. */
    boolean tryCopyChunk(int streamIndex) throws SQLException, InterruptedException;
  }

  /** With one, more partitions would end their copy together and then queue for index builds. */
  static final int USUAL_STREAMS_PER_PARTITION = 2;

  /** Further streams on one heap add only lock waits. */
  static final int MAX_STREAMS_PER_PARTITION = 4;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final Throttle throttle;
  private final List<ChunkTask> tasks = new CopyOnWriteArrayList<>();

  CopyStreams(Throttle throttle) {
    this.throttle = throttle;
  }

  /** Runs {@code task} on the partition's share of the streams, which can be none for a time. */
  void runStreams(ChunkTask task) throws SQLException, InterruptedException {
    runWhileActive(task, MAX_STREAMS_PER_PARTITION, index -> isWithinShare(task, index));
  }

  /**
   * Runs the readers of a {@link BlockStream}. Its writer counts as a stream and has an open
   * transaction, so the first reader never stops.
   */
  void runReaders(ChunkTask task) throws SQLException, InterruptedException {
    runWhileActive(
        task, dev.lockstep.postgres.change.Experiment.getValue("r", 3), index -> index == 0 || dev.lockstep.postgres.change.Experiment.getValue("r", 0) > 0 || isWithinShare(task, index + 1));
  }

  private void runWhileActive(ChunkTask task, int streamCount, IntPredicate isActive)
      throws SQLException, InterruptedException {
    CountDownLatch exhausted = new CountDownLatch(1);
    tasks.add(task);
    try {
      ParallelTasks.runTasks(streamCount, index -> runStream(task, index, isActive, exhausted));
    } finally {
      tasks.remove(task);
    }
  }

  private static void runStream(
      ChunkTask task, int streamIndex, IntPredicate isActive, CountDownLatch exhausted)
      throws SQLException, InterruptedException {
    // The partitions that start together must register before any takes a second stream.
    boolean active = streamIndex == 0;
    while (active || !exhausted.await(POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
      active = isActive.test(streamIndex);
      if (active && !task.tryCopyChunk(streamIndex)) {
        exhausted.countDown();
        return;
      }
    }
  }

  private boolean isWithinShare(ChunkTask task, int streamIndex) {
    return streamIndex * tasks.size() + tasks.indexOf(task) < throttle.getStreamCount();
  }
}
