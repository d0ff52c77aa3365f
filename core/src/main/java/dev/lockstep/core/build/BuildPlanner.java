package dev.lockstep.core.build;

import dev.lockstep.core.build.BuildObservation.Rejection;
import dev.lockstep.core.model.PartitionPhase;

/**
 * Selects the next operation of one partition's build, for a local or a remote source. Resuming
 * after a crash is the normal path.
 *
 * <p>A crash or failover of a remote source can lose commits that the copy already has. So a copy
 * follows only the incarnation against which it was verified, and a rejection counts only if all
 * rows came from the current one.
 */
public final class BuildPlanner {
  /** Limits the copying that a crash discards, and how long vacuum is held back. */
  public static final long MAX_STREAM_SECONDS = 60;

  /** Crashes at longer intervals cannot prevent progress. */
  public static final long MAX_CHUNK_SECONDS = 10;

  private static final long MAX_REMAINING_BLOCK_COUNT = 1_024;
  private static final long REMAINDER_DIVISOR = 256;

  private BuildPlanner() {}

  public static BuildOperation planOperation(
      BuildCheckpoint checkpoint, BuildObservation observation) {
    boolean isCurrent = checkpoint.incarnation().equals(observation.incarnation());
    PartitionPhase phase = checkpoint.phase();
    if (observation.rejection() == Rejection.UNRESOLVED) {
      return isCurrent ? BuildOperation.FAIL : BuildOperation.DISCARD_COPY;
    }
    if (observation.rejection() == Rejection.CORRECTED
        && (phase == PartitionPhase.COPYING || phase == PartitionPhase.INDEXING)) {
      return BuildOperation.DISCARD_COPY;
    }
    return switch (phase) {
      case PENDING -> BuildOperation.START_CAPTURE;
      // Only the first attempt risks a long transaction.
      case COPYING ->
          observation.previous() == BuildOperation.START_CAPTURE
              ? BuildOperation.STREAM_BLOCKS
              : BuildOperation.COPY_CHUNKS;
      case INDEXING -> BuildOperation.BUILD_INDEXES;
      case CATCHING_UP, VERIFYING -> BuildOperation.VERIFY_COPY;
      case READY -> isCurrent ? BuildOperation.FOLLOW_SOURCE : BuildOperation.VERIFY_COPY;
    };
  }

  /**
   * Returns whether the replay should copy the blocks from {@code startBlock} to {@code endBlock}
   * that a source has added during the copy, with the indexes in place.
   */
  public static boolean isRemainderSmall(long startBlock, long endBlock) {
    return endBlock - startBlock
        <= Math.max(MAX_REMAINING_BLOCK_COUNT, endBlock / REMAINDER_DIVISOR);
  }
}
