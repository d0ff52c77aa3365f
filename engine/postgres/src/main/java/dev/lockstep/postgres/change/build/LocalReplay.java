package dev.lockstep.postgres.change.build;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.build.context.BuildContext;
import dev.lockstep.postgres.change.build.replay.LogReplayer;
import dev.lockstep.postgres.change.build.verify.BlockVerifier;
import dev.lockstep.postgres.change.capture.ShadowGuard;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;

/** The replay of a shadow partition during one pass of a {@link BlockVerifier}. */
final class LocalReplay implements BlockVerifier.Replay {
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(50);

  private final BuildContext context;
  private final PartitionTables partition;
  private final LogReplayer replayer;

  /** The verifier relies on a log entry for each write before this block. */
  private long tailBlock;

  LocalReplay(BuildContext context, PartitionTables partition, LogReplayer replayer) {
    this.context = context;
    this.partition = partition;
    this.replayer = replayer;
  }

  @Override
  public void runCompleteRound(BlockVerifier.SnapshotReader reader)
      throws SQLException, InterruptedException {
    boolean complete = false;
    while (!complete) {
      replayer.catchUp();
      try {
        complete =
            context
                .connections()
                .callInSnapshot(
                    Durability.ASYNCHRONOUS, connection -> tryReplayAll(connection, reader));
      } catch (SQLException failure) {
        throw replayer.addRowKey(failure);
      }
    }
  }

  /** Returns false, and does nothing, just after a bulk write. */
  private boolean tryReplayAll(Connection connection, BlockVerifier.SnapshotReader reader)
      throws SQLException, InterruptedException {
    ShadowGuard.lockPartition(connection, partition);
    if (replayer.measureWeight(connection) > LocalBuild.MAX_VERIFICATION_WEIGHT) {
      return false;
    }
    replayer.replayAll(connection);
    long blockCount = PartitionTables.readBlockCount(connection, partition.getLiveTable());
    tailBlock = Math.min(blockCount, replayer.findTailBlock().orElse(blockCount));
    reader.readSnapshot(connection, tailBlock);
    return true;
  }

  @Override
  public Duration runRound(ChangeConnections.Action logReader)
      throws SQLException, InterruptedException {
    replayer.replayAfterReading(logReader);
    // A tail opens at the end of the heap, which VACUUM can have truncated.
    if (replayer.findTailBlock().orElse(tailBlock) < tailBlock) {
      throw new SQLException(
          "partition " + partition.name() + " has shrunk during its verification",
          SqlState.SERIALIZATION_FAILURE);
    }
    return ROUND_INTERVAL;
  }
}
