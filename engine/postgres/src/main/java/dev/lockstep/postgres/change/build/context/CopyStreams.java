package dev.lockstep.postgres.change.build.context;

import dev.lockstep.postgres.change.Throttle;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Distributes the throttle's copy streams over the partitions that are being copied. Inserts into
 * one heap contend for its last page, so only the last partitions have more than two streams.
 * Thread-safe.
 */
public final class CopyStreams {
  /** With one, more partitions would end their copy together and then queue for index builds. */
  public static final int USUAL_STREAMS_PER_PARTITION = 2;

  /** Further streams on one heap add only lock waits. */
  public static final int MAX_STREAMS_PER_PARTITION = 4;

  private final Throttle throttle;
  private final List<PartitionTables> partitions = new CopyOnWriteArrayList<>();

  public CopyStreams(Throttle throttle) {
    this.throttle = throttle;
  }

  public void addPartition(PartitionTables partition) {
    partitions.add(partition);
  }

  public void removePartition(PartitionTables partition) {
    partitions.remove(partition);
  }

  /** Returns whether stream {@code streamIndex} of {@code partition} may start a chunk. */
  public boolean isActive(PartitionTables partition, int streamIndex) {
    return streamIndex * partitions.size() + partitions.indexOf(partition)
        < throttle.getStreamCount();
  }
}
