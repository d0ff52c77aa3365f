package dev.lockstep.simulator.schedule;

import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.core.model.PartitionProgress;

/**
 * One attempt to build a partition. Its phases need not have the shares that the scheduler assumes.
 */
final class SimulatedBuild {
  final Partition partition;
  final long rowCount;
  final int shardId;
  private final double work;
  private final double copiedShare;
  private final double indexedShare;
  private double completedWork;
  private boolean started;

  /** An in-place build has a {@code copiedShare} of 0 and an {@code indexedShare} of 1. */
  SimulatedBuild(
      Partition partition,
      long rowCount,
      int shardId,
      double work,
      double copiedShare,
      double indexedShare) {
    this.partition = partition;
    this.rowCount = rowCount;
    this.shardId = shardId;
    this.work = work;
    this.copiedShare = copiedShare;
    this.indexedShare = indexedShare;
  }

  double getWork() {
    return work;
  }

  boolean isMoved() {
    return shardId != partition.shardId();
  }

  void start() {
    started = true;
  }

  void addWork(double addedWork) {
    completedWork = Math.min(work, completedWork + addedWork);
  }

  PartitionPhase getPhase() {
    double share = completedWork / work;
    if (!started) {
      return PartitionPhase.PENDING;
    } else if (share >= 1) {
      return PartitionPhase.READY;
    } else if (share >= indexedShare) {
      return PartitionPhase.VERIFYING;
    }
    return share >= copiedShare ? PartitionPhase.INDEXING : PartitionPhase.COPYING;
  }

  /** A target learns the size of a partition when it starts to read it. */
  PartitionProgress getProgress() {
    double share = copiedShare == 0 ? 0 : Math.min(1, completedWork / work / copiedShare);
    return new PartitionProgress(
        partition.partitionId(),
        getPhase(),
        (long) (share * rowCount),
        isMoved() && !started ? 0 : rowCount);
  }
}
