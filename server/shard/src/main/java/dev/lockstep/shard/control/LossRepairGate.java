package dev.lockstep.shard.control;

import dev.lockstep.core.metadata.ClusterTimeline;
import java.util.function.Supplier;

/**
 * Excludes clients from an old copy until accept-data-loss has repaired its sequences and routines.
 * A loss is accepted only during an election, so an open gate stays open for the primary's term.
 */
final class LossRepairGate {
  private final Supplier<ClusterTimeline> timelineReader;
  private final int shardId;
  private volatile boolean isClosed;

  /**
   * Propagates a failure of {@code timelineReader}, so that the primary repeats its start. An
   * earlier step of that start also requires the metadata.
   */
  LossRepairGate(Supplier<ClusterTimeline> timelineReader, int shardId, boolean isExternal) {
    this.timelineReader = timelineReader;
    this.shardId = shardId;
    this.isClosed = !isExternal && timelineReader.get().isRepairPending(shardId);
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Reads the timeline only while the gate is closed. It stays closed if that read throws. */
  void refreshState() {
    if (isClosed && !timelineReader.get().isRepairPending(shardId)) {
      isClosed = false;
    }
  }
}
