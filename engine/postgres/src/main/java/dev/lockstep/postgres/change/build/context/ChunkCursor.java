package dev.lockstep.postgres.change.build.context;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.BlockRange;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Distributes a range of blocks over parallel readers, in chunks and in order. Thread-safe. */
public final class ChunkCursor {
  public static final long BLOCK_BYTES = 8_192;

  /** Processes one chunk. */
  @FunctionalInterface
  public interface ChunkReader {
    /** Returns whether further chunks may start. */
    boolean readChunk(BlockRange chunk) throws SQLException, InterruptedException;
  }

  private final long endBlock;
  private final long chunkBlockCount;
  private long nextBlock;
  private boolean stopped;

  public ChunkCursor(BlockRange range, long chunkBlockCount) {
    this.nextBlock = range.start();
    this.endBlock = range.end();
    this.chunkBlockCount = chunkBlockCount;
  }

  /**
   * Returns how many heap blocks of {@code table} hold as many bytes, out-of-line values included,
   * as {@code blockCount} blocks without such values.
   */
  public static long scaleBlockCount(Connection connection, String table, long blockCount)
      throws SQLException {
    double heapShare =
        Jdbc.queryOne(
            connection,
            "SELECT (heap + 1.0) / (heap + 1 + coalesce(pg_relation_size(nullif(reltoastrelid, 0)),"
                + " 0)) FROM pg_class, pg_relation_size(oid) heap WHERE oid = ?::regclass",
            row -> row.getDouble(1),
            table);
    return Math.max(1, Math.round(blockCount * heapShare));
  }

  /** Returns the first block that it has not passed to {@code reader}. */
  public long readChunks(int threadCount, ChunkReader reader)
      throws SQLException, InterruptedException {
    ParallelTasks.runTasks(
        threadCount,
        _ -> {
          for (BlockRange chunk = takeChunk(); chunk != null; chunk = takeChunk()) {
            if (!reader.readChunk(chunk)) {
              stopReading();
            }
          }
        });
    return getNextBlock();
  }

  private synchronized @Nullable BlockRange takeChunk() {
    if (stopped || nextBlock >= endBlock) {
      return null;
    }
    BlockRange chunk = new BlockRange(nextBlock, Math.min(endBlock, nextBlock + chunkBlockCount));
    nextBlock = chunk.end();
    return chunk;
  }

  private synchronized void stopReading() {
    stopped = true;
  }

  private synchronized long getNextBlock() {
    return nextBlock;
  }
}
