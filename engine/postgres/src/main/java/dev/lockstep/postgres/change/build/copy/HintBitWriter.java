package dev.lockstep.postgres.change.build.copy;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.build.context.BuildContext;
import dev.lockstep.postgres.change.checkpoint.Checkpoints;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * Reads a shadow's new blocks while they are still dirty in shared buffers, which sets their hint
 * bits. If the index build set them, it would write each block of a large partition a second time,
 * and log an image of each block that a checkpoint has passed. Not thread-safe.
 */
final class HintBitWriter {
  private static final int CHUNKS_PER_SCAN = 32;

  private final BuildContext context;
  private final String table;
  private int chunkCount;
  private long startBlock;
  private long endBlock;

  HintBitWriter(BuildContext context, PartitionTables partition) {
    this.context = context;
    this.table = partition.getShadowTable();
  }

  /** Counts a committed chunk, and scans if a scan is due. */
  void recordChunk() throws SQLException, InterruptedException {
    if (chunkCount++ % CHUNKS_PER_SCAN == 0) {
      long blockCount = context.connections().callWithConnection(this::scanRange);
      startBlock = chunkCount == 1 ? blockCount : endBlock;
      endBlock = blockCount;
    }
  }

  /** The range ends at the previous scan's size, because later blocks hold uncommitted chunks. */
  private long scanRange(Connection connection) throws SQLException {
    if (startBlock < endBlock) {
      Jdbc.execute(
          connection,
          "SELECT count(*) FROM %s WHERE %s"
              .formatted(table, new Checkpoints.BlockRange(startBlock, endBlock).buildCondition()));
    }
    return PartitionTables.readBlockCount(connection, table);
  }
}
