package dev.lockstep.core.move;

import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.core.model.PartitionProgress;

/**
 * The build of one partition on one shard. Work is measured in the rows of a copy.
 *
 * <p>Only the copy phase reports its progress, so the completed work has two bounds.
 *
 * @param shardId the shard that builds it, which is its owner unless it moves
 * @param phaseStartMillis when it was first observed in {@code phase}
 */
record Build(
    long partitionId,
    int shardId,
    boolean moved,
    PartitionPhase phase,
    long phaseStartMillis,
    long rowCount,
    double work,
    double minCompletedWork,
    double maxCompletedWork) {

  // The shares of a copy that are complete at the end of a phase: see journal/move-scheduler.md.
  private static final double COPIED_SHARE = 0.45;
  private static final double INDEXED_SHARE = 0.85;

  static Build ofProgress(
      PartitionProgress progress,
      int shardId,
      boolean moved,
      long rowCount,
      boolean inPlace,
      long startMillis) {
    double work = rowCount * (inPlace ? MovePlanner.IN_PLACE_WORK_RATIO : 1);
    double minShare =
        switch (progress.phase()) {
          case PENDING, COPYING -> COPIED_SHARE * progress.copiedRows() / Math.max(1, rowCount);
          case INDEXING -> inPlace ? 0 : COPIED_SHARE;
          case CATCHING_UP, VERIFYING -> INDEXED_SHARE;
          case READY -> 1;
        };
    double maxShare =
        switch (progress.phase()) {
          case PENDING, COPYING -> minShare;
          case INDEXING -> inPlace ? 1 : INDEXED_SHARE;
          case CATCHING_UP, VERIFYING, READY -> 1;
        };
    return new Build(
        progress.partitionId(),
        shardId,
        moved,
        progress.phase(),
        startMillis,
        rowCount,
        work,
        minShare * work,
        maxShare * work);
  }

  boolean isRunning() {
    return phase != PartitionPhase.PENDING && phase != PartitionPhase.READY;
  }

  /** Returns whether most of its cost still lies ahead. Any later build stays where it is. */
  boolean isMovable() {
    return phase.compareTo(PartitionPhase.INDEXING) <= 0 && rowCount > 0;
  }

  double getUnreportedWork() {
    return maxCompletedWork - minCompletedWork;
  }
}
