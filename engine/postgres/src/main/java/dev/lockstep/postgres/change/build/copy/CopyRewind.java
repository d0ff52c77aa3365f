package dev.lockstep.postgres.change.build.copy;

import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.TableIndexes;
import dev.lockstep.postgres.change.build.context.BuildContext;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.PartitionCheckpoint;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * Returns a detached shadow partition to the phase COPYING after a correction, because it can still
 * hold duplicates. {@code StaleRowRemoval} then deletes them, if the key is preserved. Otherwise a
 * corrected row can share its locator with another row, so the partition is copied again.
 */
public record CopyRewind(BuildContext context, PartitionCheckpoint checkpoint) {
  public void rewindCopy() throws SQLException, InterruptedException {
    PartitionPhase phase = checkpoint.phase();
    if (checkpoint.attachStatements().isEmpty()
        || (phase != PartitionPhase.COPYING && phase != PartitionPhase.INDEXING)) {
      return;
    }
    context
        .connections()
        .runInTransaction(
            Durability.LOCAL,
            connection -> {
              context
                  .checkpoints()
                  .advancePhase(connection, checkpoint.tables(), phase, PartitionPhase.COPYING);
              if (!context.getLineage(connection).preservesKey()) {
                discardCopy(connection);
              }
            });
  }

  /** The blocks are counted last, so they include the rows of every deleted log entry. */
  private void discardCopy(Connection connection) throws SQLException {
    PartitionTables partition = checkpoint.tables();
    TableIndexes.truncateAndDropIndexes(connection, partition.getShadowTable());
    context.checkpoints().deleteChunks(connection, partition);
    Jdbc.execute(connection, "DELETE FROM " + partition.getLogTable());
    long blockCount = PartitionTables.readBlockCount(connection, partition.getLiveTable());
    context.checkpoints().recordSize(connection, partition, blockCount, checkpoint.rowCount());
  }
}
